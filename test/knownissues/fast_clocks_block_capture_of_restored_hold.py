#!/usr/bin/env python3
"""K156: a restored hold can be captured within its timeout, also from a backup that was taken beside wrong clocks.

All five machines reboot. The clocks of n3 to n5 are then two hours fast. Holds of one hour are backed up and restored.
With --control all clocks are right.
"""

from backup_helpers import build_path, run_checked
from clock_offset import create_launcher, set_clock_offset
from cluster_helpers import get_name
from common import BINARY, IS_CONTROL, call_method, run_scenario, start_cluster, start_node, stop_processes, wait_until
from reboot_helpers import power_off

OFFSET_S = 0 if IS_CONTROL else 7200
INIT_FLAGS = ("--shards", "1", "--replicas", "5")
HOLDS = [{"from": "account", "idempotency_key": f"order/{index}"} for index in range(4)]


def require_applied(port: int, method: str, request: dict) -> None:
    if not wait_until(lambda: call_method(port, method, request).get("applied"), 60):
        raise RuntimeError(f"{method} of {request} does not apply within 60 s")


def check_holds() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=INIT_FLAGS)
    for key in ("account", "merchant"):
        require_applied(ports[0], "Add", {"key": key, "delta": 1000, "create": True, "idempotency_key": "deposit"})
    for hold in HOLDS:
        require_applied(ports[0], "Hold", {**hold, "to": "merchant", "amount": 100, "hold_timeout": "3600s"})
    power_off(ports, nodes)
    launcher = create_launcher("fast", OFFSET_S)
    nodes = [start_node(get_name(port), port, binary=BINARY if port in ports[:2] else launcher) for port in ports]
    require_applied(ports[0], "Add", {"key": "account", "delta": 1, "idempotency_key": "restart"})
    run_checked(ports, "backup", build_path("backup"))
    set_clock_offset("fast", 0)
    require_applied(ports[0], "Capture", {**HOLDS[0], "capture_all": True})  # the source has kept the hold
    stop_processes(nodes)
    ports, _ = start_cluster(5, init_flags=(*INIT_FLAGS, "--for-restore"), first_index=5)
    run_checked(ports, "restore", build_path("backup"))
    failures = [response for hold in HOLDS if not (response := call_method(ports[0], "Capture", {**hold, "capture_all": True})).get("applied")]
    return not failures, f"{len(failures)} of {len(HOLDS)} restored holds of one hour cannot be captured: {str(failures[:1])[:200]}"


run_scenario(check_holds)
