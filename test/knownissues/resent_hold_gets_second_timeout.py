#!/usr/bin/env python3
"""A hold that a restore has lost, and that is resent, cannot be captured after its first expires_at.

Both clusters are held at protocol version 5, and the hold has an idempotency key and no first_sent_at. With --control it has that field.
"""

import time
from datetime import datetime, timezone

from backup_helpers import build_path
from common import IS_CONTROL, call_method, create_request_id, run_cli, run_scenario, start_cluster, stop_processes

SERVER_FLAGS = ("--max-protocol-version", "5")
INIT_FLAGS = ("--shards", "4", "--replicas", "5")
TIMEOUT_S = 3


def call_until_applied(port: int, method: str, body: dict) -> dict:
    for _ in range(20):
        response = call_method(port, method, body)
        if response.get("applied"):
            return response
        time.sleep(0.2)
    raise RuntimeError(f"{method} returned {response}, expected applied")


def run_command(ports: list[int], *arguments: str) -> None:
    exit_code, output = run_cli(ports, *arguments)
    if exit_code != 0:
        raise RuntimeError(f"{arguments} exited with {exit_code}: {output}")


def check_capture() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, SERVER_FLAGS, init_flags=INIT_FLAGS)
    for key in ("alice", "shop"):
        call_until_applied(ports[0], "Put", {"key": key, "balance": 100, "overwrite": True, "request_id": create_request_id()})
    run_command(ports, "backup", build_path("backup"))
    identity = {"idempotency_key": "order-1"}
    if IS_CONTROL:
        identity["first_sent_at"] = datetime.now(timezone.utc).isoformat()
    hold = {"from": "alice", "to": "shop", "amount": 10, "hold_timeout": f"{TIMEOUT_S}s", **identity}
    capture = {"from": "alice", "capture_all": True, **identity}
    first = call_until_applied(ports[0], "Hold", hold)
    time.sleep(TIMEOUT_S + 1)
    response = call_method(ports[0], "Capture", capture)
    if response.get("reason") != "hold_expired":
        raise RuntimeError(f"the late Capture returned {response}, expected hold_expired")
    stop_processes(nodes)

    ports, _ = start_cluster(5, SERVER_FLAGS, init_flags=(*INIT_FLAGS, "--for-restore"), first_index=10)
    run_command(ports, "restore", build_path("backup"), "--accept-older-protocol")
    second = call_until_applied(ports[0], "Hold", hold)
    response = call_method(ports[0], "Capture", capture)
    is_refused = response.get("reason") == "hold_expired" or "expires_at" in response.get("message", "")
    if not is_refused and not response.get("applied"):
        raise RuntimeError(f"the Capture after the restore returned {response}, expected an outcome or a refusal that names expires_at")
    return is_refused, f"expires_at was {first['expires_at']}, and is {second['expires_at']} after the resend; the Capture returned {response}"


run_scenario(check_capture)
