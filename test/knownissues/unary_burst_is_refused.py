#!/usr/bin/env python3
"""An idle proxy refuses part of a burst of unary calls that it can complete well within their timeout.

Each burst is 6,000 deposits on one connection, with a timeout of 1 s. With --control the timeout is 5 s.
"""

import json
import os
import subprocess
import time

from common import BASE_PORT, BINARY, IS_CONTROL, WORK_DIRECTORY, format_address, run_scenario, start_cluster, start_process, wait_for_status

SCRIPT_DIRECTORY = os.path.dirname(os.path.realpath(__file__))

BURST_COUNT, DEPOSIT_COUNT = 8, 6000


def check_bursts() -> tuple[bool, str]:
    helper = os.path.join(WORK_DIRECTORY, "deposit_burst")
    subprocess.run(["go", "build", "-o", helper, os.path.join(SCRIPT_DIRECTORY, "deposit_burst.go")], check=True)
    ports, _ = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    proxy_port = BASE_PORT + 10
    start_process("proxy", [BINARY, "proxy", "--listen", format_address(proxy_port), "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([proxy_port], "/readyz")
    summaries = []
    for _ in range(BURST_COUNT):
        time.sleep(0.5)
        summaries.append(json.loads(subprocess.check_output([helper, format_address(proxy_port), "unary", str(DEPOSIT_COUNT), "5s" if IS_CONTROL else "1s"], timeout=30)))
    print(summaries)
    refused_count = sum(summary.get("ResourceExhausted", 0) for summary in summaries)
    return refused_count == 0, (
        f"{refused_count} of {BURST_COUNT * DEPOSIT_COUNT} calls were refused; the longest burst took {max(summary['duration_ms'] for summary in summaries)} ms")


run_scenario(check_bursts)
