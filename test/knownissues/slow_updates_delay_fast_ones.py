#!/usr/bin/env python3
"""Fast Updates of a key wait for the turns of all its slow callers.

Ten clients have functions of 400 ms, beside 50 fast Updates per second. No node has a fault. With --control there is one slow client.
"""

import json
import subprocess

from common import IS_CONTROL, format_address, run_scenario, start_cluster
from outage_helpers import build_go_helper, get_option

MAX_LATENCY_MS = 1500


def check_fast_updates() -> tuple[bool, str]:
    helper = build_go_helper("slow_update_load.go")
    ports, _ = start_cluster(5, init_flags=("--shards", "2", "--replicas", "5"))
    command = [helper, "-endpoints", ",".join(map(format_address, ports)), "-update-rate", "50", "-add-rate", get_option("--add-rate", "0"),
               "-slow-clients", "1" if IS_CONTROL else get_option("--slow-clients", "10"), "-function-duration", get_option("--function-duration", "400ms")]
    reports = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=60).stdout)
    print(reports)
    report = reports["fast_updates"]
    return report["failure_count"] == 0 and report["max_ms"] <= MAX_LATENCY_MS, (
        f"Fast Updates took up to {report['max_ms']} ms and {report['failure_count']} failed; expected at most {MAX_LATENCY_MS} ms and no failure")


run_scenario(check_fast_updates)
