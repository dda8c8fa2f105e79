#!/usr/bin/env python3
"""K484: no payment may be refused when one of two cells turns 800 ms slow."""

import json
import time

from common import IS_CONTROL, run_scenario, start_cluster
from faults import require_cli
from load_helpers import read_bench_report, start_bench


def check_payments() -> tuple[bool, str]:
    ports, _ = start_cluster(16, init_flags=("--shards", "32", "--cell-size", "8"))
    status = json.loads(require_cli(ports, "status", "--json"))
    slow_nodes = [node["name"] for node in status["nodes"] if node.get("cell", 0) == 1]
    assert len(slow_nodes) == 8, slow_nodes
    bench = start_bench(ports, "--workload", "payments", "--keys", "2000", "--rate", "100", "--duration", "14s", "--timeout", "20s")
    time.sleep(6)
    if not IS_CONTROL:
        require_cli(ports, "fault", *slow_nodes, "--network-delay", "800ms")
    time.sleep(22)
    require_cli(ports, "fault", *slow_nodes, "--clear")
    report = read_bench_report(bench)
    return report["failed"] == 0, f"{report['failed']} calls failed: {report.get('failures', {})}; verified: {report['verified']}"


run_scenario(check_payments)
