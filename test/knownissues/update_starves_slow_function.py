#!/usr/bin/env python3
"""An Update whose function takes 1 s, longer than the longest turn, never commits beside 50 Updates per second of another client.

No node has a fault. With --control the function takes 100 ms.
"""

import json
import subprocess

from common import IS_CONTROL, format_address, run_scenario, start_cluster
from outage_helpers import build_go_helper


def check_slow_updates() -> tuple[bool, str]:
    helper = build_go_helper("slow_update_load.go")
    ports, _ = start_cluster(5, init_flags=("--shards", "2", "--replicas", "5"))
    command = [helper, "-endpoints", ",".join(map(format_address, ports)), "-update-rate", "50",
               "-function-duration", "100ms" if IS_CONTROL else "1s"]
    reports = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=60).stdout)
    print(reports)
    report = reports["slow_updates"]
    return report["failure_count"] == 0, f"Slow Updates on a healthy cluster: {report['success_count']} succeeded, {report['failure_count']} failed"


run_scenario(check_slow_updates)
