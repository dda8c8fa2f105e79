#!/usr/bin/env python3
"""An idle cluster refuses none of 20,000 simultaneous payments with two legs, since it can serve all within their timeout of 5 s.

With --control their timeout is 30 s.
"""

from common import IS_CONTROL, run_scenario, start_cluster
from load_helpers import read_bench_report, start_bench

PAYMENT_COUNT = 20_000
FLAGS = ("--workload", "payments", "--asset", "USD", "--legs", "2", "--write-percent", "100", "--keys", "100000",
         "--timeout", "30s" if IS_CONTROL else "5s", "--rate", str(PAYMENT_COUNT * 10), "--duration", "100ms")


def check_burst() -> tuple[bool, str]:
    ports, _ = start_cluster(init_flags=())
    report = read_bench_report(start_bench(ports, *FLAGS))
    return report["failed"] == 0, f"{report['failed']} of {PAYMENT_COUNT} payments failed: {report.get('failures', {})}"


run_scenario(check_burst)
