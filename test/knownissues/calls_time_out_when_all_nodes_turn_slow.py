#!/usr/bin/env python3
"""No call fails when all nine nodes turn 800 ms slow under the wallet workload, whose timeout is 10 s.

With --control three of them do.
"""

import time

from common import IS_CONTROL, run_scenario, start_cluster
from faults import require_cli
from load_helpers import read_bench_report, start_bench


def check_calls() -> tuple[bool, str]:
    ports, _ = start_cluster(9, init_flags=("--shards", "72"))
    bench = start_bench(ports, "--keys", "10000", "--rate", "3000", "--duration", "15s")
    time.sleep(5)
    require_cli(ports, "fault", *(f"n{number}" for number in range(1, 4 if IS_CONTROL else 10)), "--network-delay", "800ms")
    time.sleep(22)
    require_cli(ports, "fault", *(f"n{number}" for number in range(1, 10)), "--clear")
    report = read_bench_report(bench)
    return report["failed"] == 0, f"{report['failed']} calls failed: {report.get('failures', {})}"


run_scenario(check_calls)
