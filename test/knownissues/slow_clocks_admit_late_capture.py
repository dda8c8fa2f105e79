#!/usr/bin/env python3
"""K48: holds time out while all nodes are down. Three nodes restart, two of them with wall clocks 55 s slow, and the holds are captured late.

--backup: four nodes restart and refuse the Captures, but a cluster that is restored from their backup applies them.
--control leaves all clocks right. Needs qemu-user and libfaketime.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
import clock_offset  # noqa: E402
import common  # noqa: E402

KEYS = [f"account/{index}" for index in range(16)]
HOLD_TIMEOUT_S = 30


def require_applied(port: int, method: str, body: dict) -> None:
    if not common.wait_until(lambda: common.call_method(port, method, body).get("applied"), 40):
        raise RuntimeError(f"{method} {body} was not applied")


def check_captures() -> tuple[bool, str]:
    ports, nodes = common.start_cluster(5, (), ("--shards", "8", "--replicas", "5"))
    for key in ("merchant", *KEYS):
        require_applied(ports[2], "Put", {"key": key, "balance": 100, "overwrite": True, "idempotency_key": "open"})
    for key in KEYS:
        require_applied(ports[2], "Transfer", {"from": key, "to": "merchant", "amount": 100, "hold_timeout": f"{HOLD_TIMEOUT_S}s", "idempotency_key": "order"})
    deadline = time.monotonic() + HOLD_TIMEOUT_S
    common.stop_processes(nodes)
    time.sleep(32)
    launcher_path = clock_offset.create_launcher("slow", 0 if common.IS_CONTROL else -55)
    for index in range(4 if "--backup" in sys.argv else 3):
        common.start_node(f"n{index + 1}", ports[index], binary=launcher_path if index < 2 else common.BINARY)
    for key in KEYS:
        require_applied(ports[2], "Add", {"key": key, "delta": 0, "idempotency_key": "probe"})
    lateness_s = time.monotonic() - deadline
    if "--backup" in sys.argv:
        backup_path = os.path.join(common.WORK_DIRECTORY, "backup")
        backup_result = common.run_cli(ports[2:4], "backup", backup_path)
        common.stop_processes(common.processes)
        ports, _ = common.start_cluster(5, (), ("--shards", "8", "--replicas", "5", "--for-restore"), 5)
        restore_result = common.run_cli(ports, "restore", backup_path)
        if backup_result[0] or restore_result[0]:
            raise RuntimeError(f"backup returned {backup_result} and restore {restore_result}")
    captured_count = sum(bool(common.call_method(ports[2], "Capture", {"from": key, "idempotency_key": "order"}).get("applied")) for key in KEYS)
    return captured_count == 0, f"{captured_count} of {len(KEYS)} holds were captured {lateness_s:.0f} s after their timeout"


common.run_scenario(check_captures)
