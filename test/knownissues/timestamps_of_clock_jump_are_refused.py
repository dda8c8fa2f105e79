#!/usr/bin/env python3
"""All clocks, the caller's too, are 75 s ahead for 35 s. New writes must apply when the true time reaches the timestamps of those 35 s.

With --control the clocks are always right.
"""

import collections
import time

from clock_offset import create_launcher, set_clock_offset
from cluster_helpers import get_name, initialize_cluster
from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, run_scenario, start_node, wait_for_status, wait_until

OFFSET_S = 0 if IS_CONTROL else 75
WRONG_CLOCK_S = 35
WRITE_COUNT = 10


def check_writes() -> tuple[bool, str]:
    launcher, ports = create_launcher("nodes", OFFSET_S), [BASE_PORT + index for index in range(5)]
    for port in ports:
        start_node(get_name(port), port, binary=launcher)
    wait_for_status(ports, "/healthz", 60)
    initialize_cluster(ports, "--shards", "1", "--replicas", "5", "--request-retention", "5s")
    wait_for_status(ports, "/readyz", 60)

    def send_add(offset_s: float) -> str:
        time.sleep(0.25)
        return call_method(ports[0], "Add", {"key": "account/1", "delta": 1, "create": True, "request_id": create_request_id(offset_s)}).get("code", "applied")

    started_at = time.time()
    while time.time() < started_at + WRONG_CLOCK_S:
        send_add(OFFSET_S)
    set_clock_offset("nodes", 0)
    if not wait_until(lambda: send_add(0) == "applied", 30):
        raise RuntimeError("no Add applies within 30 s of the correction")
    time.sleep(max(started_at + OFFSET_S + 2 - time.time(), 0))
    outcomes = collections.Counter(send_add(0) for _ in range(WRITE_COUNT))
    return outcomes["applied"] == WRITE_COUNT, f"new Adds with correct clocks return {dict(outcomes)}; expected {WRITE_COUNT} applied"


run_scenario(check_writes)
