#!/usr/bin/env python3
"""An idle proxy refuses part of a burst of unary calls that it can complete well within their timeout.

Each burst is 20,000 deposits on one connection. Their timeout is twice the measured duration of such a burst. With --control it is 60 s.
"""

import json
import subprocess
import time

from common import BASE_PORT, BINARY, IS_CONTROL, format_address, run_scenario, start_cluster, start_process, wait_for_status
from faults import build_go_helper

BURST_COUNT, DEPOSIT_COUNT = 4, 20000
LONG_TIMEOUT_MS = 60000


def check_bursts() -> tuple[bool, str]:
    helper = build_go_helper("deposit_burst.go")
    ports, _ = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    proxy_port = BASE_PORT + 10
    start_process("proxy", [BINARY, "proxy", "--listen", format_address(proxy_port), "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([proxy_port], "/readyz")

    def send_burst(timeout_ms: int) -> dict:
        time.sleep(0.5)
        return json.loads(subprocess.check_output([helper, format_address(proxy_port), "unary", str(DEPOSIT_COUNT), f"{timeout_ms}ms"], timeout=90))

    send_burst(LONG_TIMEOUT_MS)  # The proxy connects to the nodes, and the keys are created.
    reference = send_burst(LONG_TIMEOUT_MS)
    if reference.get("OK") != DEPOSIT_COUNT:
        raise RuntimeError(f"the outcomes with a long timeout are {reference}, expected {DEPOSIT_COUNT} successes")
    timeout_ms = LONG_TIMEOUT_MS if IS_CONTROL else 2 * reference["duration_ms"]
    summaries = [send_burst(timeout_ms) for _ in range(BURST_COUNT)]
    print(summaries)
    refused_count = sum(summary.get("ResourceExhausted", 0) for summary in summaries)
    return refused_count == 0, (
        f"{refused_count} of {BURST_COUNT * DEPOSIT_COUNT} calls were refused with a timeout of {timeout_ms} ms; a burst needs {reference['duration_ms']} ms")


run_scenario(check_bursts)
