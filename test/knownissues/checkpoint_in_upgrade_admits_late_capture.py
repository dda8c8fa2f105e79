#!/usr/bin/env python3
"""K193: a rolling upgrade from 8f30b3f (WQKV_OLD) under writes still admits late captures, since a checkpoint drops the unlogged gaps.

It follows docs/upgrading.md with step 2. Before step 4, 20 MiB are written, with --min-log-size 1MiB. --control omits those writes.
"""

import signal
import time

from common import BASE_PORT, IS_CONTROL, create_request_id, format_address, run_scenario, start_node, stop_processes, wait_for_status, wait_until
from upgrade_helpers import call_until_outcome, get_binary, get_node_name, put_balance, require_applied, run_checked, wait_for_recovery

HOLD_TIMEOUT_S = 50
HOLDS = [{"from": "account", "idempotency_key": f"order/{index}"} for index in range(4)]
FLAGS = ("--min-log-size", "1MiB")


def check_captures() -> tuple[bool, str]:
    old_binary, ports = get_binary("WQKV_OLD"), [BASE_PORT + index for index in range(5)]
    nodes = {port: start_node(get_node_name(port), port, *FLAGS, binary=old_binary) for port in ports}
    wait_for_status(ports, "/healthz")
    run_checked(ports, "init", *map(format_address, ports), "--shards", "1", "--replicas", "5", binary=old_binary)
    for key in ("account", "merchant"):
        put_balance(ports[0], key, 100)
    for hold in HOLDS:
        require_applied(ports[0], "Transfer", {**hold, "to": "merchant", "amount": 1, "hold_timeout": f"{HOLD_TIMEOUT_S}s"})
    deadline = time.monotonic() + HOLD_TIMEOUT_S
    time.sleep(10)
    for cap_flags in (("--max-protocol-version", "2"), ()):
        for port in ports:
            stop_processes([nodes[port]], signal.SIGTERM)
            nodes[port] = start_node(get_node_name(port), port, *FLAGS, *cap_flags)
            wait_for_recovery(ports)
        for _ in range(350 if cap_flags and not IS_CONTROL else 0):
            require_applied(ports[0], "Put", {"key": "large", "value": "eHh4" * 20000, "overwrite": True, "request_id": create_request_id()})
    if not wait_until(lambda: run_checked(ports, "status").get("protocol_version") == 4, 20):
        raise RuntimeError("the protocol version is not 4 after 20 s")
    time.sleep(max(deadline + 4 - time.monotonic(), 0))
    lateness_s = time.monotonic() - deadline
    captured_count = sum(bool(call_until_outcome(ports[0], "Capture", hold, 0).get("applied")) for hold in HOLDS)
    return captured_count == 0, f"{captured_count} of {len(HOLDS)} holds were captured {lateness_s:.1f} s after their timeout, at version 4"


run_scenario(check_captures)
