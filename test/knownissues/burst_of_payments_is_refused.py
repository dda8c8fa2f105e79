#!/usr/bin/env python3
"""An idle cluster refuses none of 50,000 simultaneous payments with two legs, since it can serve all within their timeout of 30 s.

With --control there are 500.
"""

from common import IS_CONTROL, run_scenario, start_cluster
from load_helpers import read_bench_report, start_bench

PAYMENT_COUNT = 500 if IS_CONTROL else 50_000
FLAGS = ("--workload", "payments", "--asset", "USD", "--legs", "2", "--write-percent", "100", "--keys", "100000", "--timeout", "30s",
         "--rate", str(PAYMENT_COUNT * 10), "--duration", "100ms")


def check_burst() -> tuple[bool, str]:
    ports, _ = start_cluster(init_flags=())
    failed_count = read_bench_report(start_bench(ports, *FLAGS))["failed"]
    return failed_count == 0, f"{failed_count} of {PAYMENT_COUNT} payments failed"


run_scenario(check_burst)
