#!/usr/bin/env python3
"""With three zones of 4, 2 and 1 nodes and 7 replicas, the loss of the first zone stops every shard, and `init` accepts that layout.

The check passes if every shard serves without that zone, or if init refuses the layout. A warning is not enough.
With --control, the zones have 3, 2 and 2 nodes.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, format_address, run_cli, run_scenario, start_node, stop_processes, wait_for_status

ZONES = "aaabbcc" if IS_CONTROL else "aaaabbc"
KEY_COUNT = 64


def add_one(port: int, index: int) -> bool:
    request = {"key": f"account-{index}", "delta": 1, "create": True, "request_id": create_request_id()}
    return call_method(port, "Add", request).get("applied") is True


def check_zone_loss() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(len(ZONES))]
    nodes = [start_node(f"n{index + 1}", port, "--zone", ZONES[index]) for index, port in enumerate(ports)]
    wait_for_status(ports, "/healthz")
    exit_code, init_output = run_cli(ports, "init", *map(format_address, ports), "--shards", "16", "--replicas", "7")
    if exit_code != 0 and "zone" in init_output:
        return True, f"init refused the layout: {init_output}"
    wait_for_status(ports, "/readyz")
    time.sleep(5)
    stop_processes(nodes[:ZONES.count("a")])
    time.sleep(3)
    with ThreadPoolExecutor(KEY_COUNT) as executor:
        failure_count = list(executor.map(lambda index: add_one(ports[-1], index), range(KEY_COUNT))).count(False)
    return failure_count == 0, f"zones {ZONES}: without zone a, {failure_count} of {KEY_COUNT} writes failed"


run_scenario(check_zone_loss)
