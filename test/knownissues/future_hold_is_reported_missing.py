#!/usr/bin/env python3
"""K215: at protocol version 3, the repeat of a Capture must not answer hold_not_found for a captured hold.

All clocks, the client's too, are 25 s more than the limit ahead for a moment, and a hold with a request ID opens and is captured.
The Capture is repeated after idempotency_retention. With --control the protocol version is 4.
Needs qemu-user and libfaketime.
"""

import time

from clock_offset import create_launcher, set_clock_offset
from cluster_helpers import get_name, initialize_cluster
from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, run_scenario, start_node, wait_until
from faults import call_until_outcome

PORTS = [BASE_PORT + index for index in range(5)]
LEAD_S = 625
SERVER_FLAGS = () if IS_CONTROL else ("--max-protocol-version", "3")


def require_applied(method: str, request: dict) -> None:
    if not wait_until(lambda: call_method(PORTS[0], method, request).get("applied"), 30):
        raise RuntimeError(f"{method} of {request} returns {call_method(PORTS[0], method, request)}")


def check_capture() -> tuple[bool, str]:
    launcher = create_launcher("fast", 0)
    for port in PORTS:
        start_node(get_name(port), port, *SERVER_FLAGS, binary=launcher)
    initialize_cluster(PORTS, "--shards", "1", "--replicas", "5", "--request-retention", "18s", "--idempotency-retention", "18s")
    for key in ("account", "merchant"):
        require_applied("Add", {"key": key, "delta": 100, "create": True, "idempotency_key": "deposit"})
    time.sleep(19)
    set_clock_offset("fast", LEAD_S)
    time.sleep(10.5)
    closing = {"from": "account", "request_id": create_request_id(LEAD_S)}
    admitted_at = time.monotonic() + LEAD_S - 600
    opened = call_until_outcome(PORTS[0], "Transfer", {**closing, "to": "merchant", "amount": 100, "hold_timeout": "60s"}, 3)
    if not opened.get("applied"):
        raise RuntimeError(f"the hold is refused: {opened}")
    require_applied("Capture", closing)
    set_clock_offset("fast", 0)
    time.sleep(admitted_at + 3 - time.monotonic())
    repeated = call_until_outcome(PORTS[0], "Capture", closing, 5)
    return repeated.get("reason") != "hold_not_found", f"the repeat of an applied Capture returns {repeated}"


run_scenario(check_capture)
