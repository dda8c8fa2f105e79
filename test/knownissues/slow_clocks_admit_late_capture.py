#!/usr/bin/env python3
"""K48: holds time out while all machines are off. Three of five boot with wall clocks 55 s slow, and the holds are captured late.

--control leaves all clocks right. Needs qemu-user and libfaketime.
"""

import sys
import time

sys.dont_write_bytecode = True
import clock_offset  # noqa: E402
import common  # noqa: E402
from reboot_helpers import power_off  # noqa: E402

KEYS = [f"account/{index}" for index in range(16)]
HOLD_TIMEOUT_S = 30


def require_applied(port: int, method: str, body: dict) -> None:
    if not common.wait_until(lambda: common.call_method(port, method, body).get("applied"), 40):
        raise RuntimeError(f"{method} {body} was not applied")


def check_captures() -> tuple[bool, str]:
    ports, nodes = common.start_cluster(5, (), ("--shards", "8", "--replicas", "5"))
    for key in ("merchant", *KEYS):
        require_applied(ports[4], "Put", {"key": key, "balance": 100, "overwrite": True, "idempotency_key": "open"})
    for key in KEYS:
        require_applied(ports[4], "Hold", {"from": key, "to": "merchant", "amount": 100, "hold_timeout": f"{HOLD_TIMEOUT_S}s", "idempotency_key": "order"})
    deadline = time.monotonic() + HOLD_TIMEOUT_S
    power_off(ports, nodes)
    time.sleep(32)
    launcher_path = clock_offset.create_launcher("slow", 0 if common.IS_CONTROL else -55)
    for index in range(5):
        common.start_node(f"n{index + 1}", ports[index], binary=launcher_path if index < 3 else common.BINARY)
    for key in KEYS:
        require_applied(ports[4], "Add", {"key": key, "delta": 0, "idempotency_key": "probe"})
    lateness_s = time.monotonic() - deadline
    capture = {"idempotency_key": "order", "capture_all": True}
    captured_count = sum(bool(common.call_method(ports[4], "Capture", {**capture, "from": key}).get("applied")) for key in KEYS)
    return captured_count == 0, f"{captured_count} of {len(KEYS)} holds were captured {lateness_s:.0f} s after their timeout"


common.run_scenario(check_captures)
