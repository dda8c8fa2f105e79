#!/usr/bin/env python3
"""After an upgrade, deleting balances that were never imported raises a node's memory use permanently.

WQKV_PREVIOUS is the binary of commit 6a4e5e2, which creates KEY_COUNT (10000) keys with Put. --control creates them after the upgrade.
"""

import concurrent.futures
import os
import re

from common import (
    BASE_PORT, IS_CONTROL, call_method, create_request_id, format_address, run_cli, run_scenario, send_request, start_node, stop_processes, wait_for_status,
    wait_until,
)

KEY_COUNT = int(os.environ.get("KEY_COUNT", "10000"))
PORTS = [BASE_PORT + index for index in range(5)]


def write_keys(method: str, **fields: object) -> None:
    def write_key(index: int) -> None:
        body = {"key": f"account/{index}", "overwrite": True, "request_id": create_request_id(), **fields}
        if not wait_until(lambda: call_method(PORTS[index % len(PORTS)], method, body).get("applied"), 30):
            raise RuntimeError(f"{method} {body} was not applied after 30 s")
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        list(executor.map(write_key, range(KEY_COUNT)))


def get_metric(name: str) -> int:
    return int(float(re.search(rf"^{re.escape(name)} (\S+)$", send_request(PORTS[0], "/metrics")[1], re.MULTILINE).group(1)))


def measure_key_bytes(expected_key_count: int) -> int:
    if not wait_until(lambda: get_metric("wqkv_keys") == expected_key_count, 30):
        raise RuntimeError(f"wqkv_keys is {get_metric('wqkv_keys')}, expected {expected_key_count}")
    return get_metric('wqkv_state_bytes{content="keys"}')


def check_memory() -> tuple[bool, str]:
    nodes = [start_node(f"n{port}", port, binary=os.path.abspath(os.environ["WQKV_PREVIOUS"])) for port in PORTS]
    wait_for_status(PORTS, "/healthz")
    exit_code, output = run_cli(PORTS, "init", *map(format_address, PORTS), "--shards", "2", "--replicas", "5")
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
    if not IS_CONTROL:
        write_keys("Put", balance=1000)
    stop_processes(nodes)
    for port in PORTS:
        start_node(f"n{port}", port)
    if not wait_until(lambda: "protocol version 4" in run_cli(PORTS, "status")[1] and run_cli(PORTS, "status", "--check")[0] == 0, 60):
        raise RuntimeError("the cluster did not reach protocol version 4 after 60 s")
    if IS_CONTROL:
        write_keys("Put", balance=1000)
    bytes_before = measure_key_bytes(KEY_COUNT)
    write_keys("Delete")
    bytes_after = measure_key_bytes(0)
    return bytes_after < bytes_before / 2, f"keys take {bytes_before} bytes with {KEY_COUNT} balances, and {bytes_after} after all are deleted; expected less than half"


run_scenario(check_memory)
