#!/usr/bin/env python3
"""All clocks, the caller's too, are an hour ahead for longer than the request retention. Once they are right again, writes must apply.

With --control the clocks are always right.
"""

import time

from clock_offset import create_launcher, set_clock_offset
from cluster_helpers import get_name
from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, format_address, run_cli, run_scenario, start_node, wait_for_status, wait_until

OFFSET_S = 0 if IS_CONTROL else 3600
WRONG_CLOCK_S = 80


def check_writes() -> tuple[bool, str]:
    launcher, ports = create_launcher("nodes", OFFSET_S), [BASE_PORT + index for index in range(5)]
    for port in ports:
        start_node(get_name(port), port, binary=launcher)
    wait_for_status(ports, "/healthz", 60)
    run_cli(ports, "init", *map(format_address, ports), "--shards", "1", "--replicas", "5", "--request-retention", "5s")
    wait_for_status(ports, "/readyz", 60)

    def send_add(offset_s: float) -> dict:
        return call_method(ports[0], "Add", {"key": "account/1", "delta": 1, "create": True, "request_id": create_request_id(offset_s)})

    applied_count = 0
    for _ in range(WRONG_CLOCK_S):
        applied_count += send_add(OFFSET_S).get("applied", False)
        time.sleep(1)
    if not applied_count:
        raise RuntimeError("no Add applied before the correction")
    set_clock_offset("nodes", 0)
    is_applied = wait_until(lambda: send_add(0).get("applied"), 30)
    return is_applied, f"after the correction, an Add returns {send_add(0).get('message', 'applied')}"


run_scenario(check_writes)
