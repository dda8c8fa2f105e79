#!/usr/bin/env python3
"""K468: three of seven replicas die in turn, and two others then crash and reboot. The four are a quorum, so every shard must serve.

The control keeps the flush markers, as a restart without a reboot does.
"""

import time

from common import BASE_PORT, IS_CONTROL, run_scenario, start_node, stop_processes, wait_for_status
from faults import put_balance
from outage_helpers import find_marker_path, find_shard_keys, get_name, initialize_cluster, simulate_reboot, wait_for_settled_cluster, wait_for_writes


def check_reboots() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(7)]
    nodes = [start_node(get_name(port), port) for port in ports]
    initialize_cluster(ports, "--shards", "16", "--replicas", "7")
    keys = list(find_shard_keys(ports[0], 16).values())
    wait_for_settled_cluster(ports[0])
    for node in nodes[4:]:
        stop_processes([node])
        time.sleep(8)
    time.sleep(10)
    for key in keys:
        put_balance(ports[0], key, 1000)
    marker_paths = [find_marker_path(node) for node in nodes[1:3]]
    stop_processes(nodes[1:3])
    for port, marker_path in zip(ports[1:3], marker_paths):
        if not IS_CONTROL:
            simulate_reboot(get_name(port), marker_path)
        start_node(get_name(port), port)
    wait_for_status(ports[1:3], "/healthz")
    is_serving, outcomes, elapsed_s = wait_for_writes(ports[0], keys, 20)
    return is_serving, f"writes to 16 shards after {elapsed_s:.0f} s: {dict(outcomes)}"


run_scenario(check_reboots)
