#!/usr/bin/env python3
"""A running Go client (here `wqkv proxy`) must follow nodes that change address, a minority at a time.

Each step passes `status --check`, restarts 2 of 7 nodes on new ports and waits for their /startupz.
--control waits 12 s after each step, which exceeds the client's interval between map refreshes.
"""

import signal
import threading
import time

from common import (
    BASE_PORT, BINARY, IS_CONTROL, call_method, create_request_id, format_address, run_cli, run_scenario, start_cluster, start_node, start_process,
    stop_processes, wait_for_status, wait_until,
)

PROXY_PORT = BASE_PORT + 20
RECOVERY_TIMEOUT_S = 45


def add_to_key(port: int, index: int) -> dict:
    return call_method(port, "Add", {"key": f"account/{index % 64}", "delta": 1, "create": True, "request_id": create_request_id()})


def send_writes(stop_event: threading.Event) -> None:
    for index in range(100_000):
        if stop_event.wait(0.02):
            return
        add_to_key(PROXY_PORT, index)


def check_client() -> tuple[bool, str]:
    ports, nodes = start_cluster(7)
    start_process("proxy", [BINARY, "proxy", "--listen", format_address(PROXY_PORT), "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([PROXY_PORT], "/readyz")
    stop_event = threading.Event()
    threading.Thread(target=send_writes, args=(stop_event,), daemon=True).start()
    time.sleep(11)
    started_at = time.monotonic()
    for indexes in [(0, 1), (2, 3), (4, 5), (6,)]:
        if not wait_until(lambda: run_cli(ports, "status", "--check", "--without", ",".join(f"n{index + 1}" for index in indexes))[0] == 0, 60):
            raise RuntimeError("status --check does not succeed after 60 s")
        stop_processes([nodes[index] for index in indexes], signal.SIGTERM)
        for index in indexes:
            ports[index] = BASE_PORT + 10 + index
            nodes[index] = start_node(f"n{index + 1}", ports[index], "--advertise-address", format_address(ports[index]))
        wait_for_status([ports[index] for index in indexes], "/startupz", 60)
        time.sleep(12 if IS_CONTROL else 0)
    duration_s = time.monotonic() - started_at
    stop_event.set()
    if not add_to_key(ports[0], 0).get("applied"):
        raise RuntimeError("the cluster does not serve at its new addresses")
    if wait_until(lambda: add_to_key(PROXY_PORT, 0).get("applied"), RECOVERY_TIMEOUT_S):
        return True, f"the client follows 7 address changes in {duration_s:.0f} s"
    return False, f"{RECOVERY_TIMEOUT_S} s after 7 address changes in {duration_s:.0f} s, the cluster serves and the client gets: {add_to_key(PROXY_PORT, 0).get('message')}"


run_scenario(check_client)
