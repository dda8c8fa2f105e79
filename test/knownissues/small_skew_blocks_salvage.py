#!/usr/bin/env python3
"""At protocol version 3, `backup --salvage` fails after a power loss if the two survivors' clocks differ by 3 s and holds keep coming due.

With --control the clocks agree. Needs qemu-user and libfaketime.
"""

from backup_helpers import build_path
from clock_offset import create_launcher
from cluster_helpers import get_name
from common import BINARY, IS_CONTROL, call_method, run_cli, run_scenario, start_cluster, start_node, stop_processes, wait_for_status, wait_until
from outage_helpers import find_marker_path, simulate_reboot

SERVER_FLAGS = ("--max-protocol-version", "3")


def require_applied(port: int, method: str, request: dict) -> None:
    if not wait_until(lambda: call_method(port, method, request).get("applied"), 40):
        raise RuntimeError(f"{method} of {request} does not apply within 40 s")


def check_salvage() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, SERVER_FLAGS, init_flags=("--shards", "1", "--replicas", "5"))
    for key in ("account", "merchant"):
        require_applied(ports[0], "Add", {"key": key, "delta": 1000, "create": True, "idempotency_key": "deposit"})
    for timeout_s in range(1, 300):
        require_applied(ports[0], "Transfer", {"from": "account", "to": "merchant", "amount": 1, "hold_timeout": f"{timeout_s}s", "idempotency_key": f"order/{timeout_s}"})
    marker_paths = [find_marker_path(node) for node in nodes]
    stop_processes(nodes)
    launcher = create_launcher("fast", 0 if IS_CONTROL else 3)
    for port, marker_path, binary in zip(ports, marker_paths, (BINARY, launcher)):
        simulate_reboot(get_name(port), marker_path)
        start_node(get_name(port), port, *SERVER_FLAGS, binary=binary)
    wait_for_status(ports[:2], "/healthz")
    exit_code, output = run_cli(ports[:2], "backup", "--salvage", build_path("backup"), timeout_s=100)
    return exit_code == 0, f"backup --salvage exits with {exit_code}: {' '.join(output.split())[-400:]}"


run_scenario(check_salvage)
