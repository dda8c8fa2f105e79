#!/usr/bin/env python3
"""The crash and reboot of one node while one of three zones is down stops the shards of that node.

Options: --replicas N (5); --simultaneous (the node crashes together with the dead ones); --one-zone (N nodes, f of them dead).
--control keeps the flush marker, as a process restart does.
"""

import sys
import time

from common import BASE_PORT, IS_CONTROL, run_cli, run_scenario, start_node, stop_processes, wait_for_status
from outage_helpers import (
    find_marker_path, find_shard_keys, get_cluster_status, get_name, get_option, get_votes, initialize_cluster, simulate_reboot, wait_for_settled_cluster,
    wait_for_writes,
)


def check_reboot() -> tuple[bool, str]:
    replica_count, has_zones = int(get_option("--replicas", "5")), "--one-zone" not in sys.argv
    is_simultaneous = "--simultaneous" in sys.argv
    node_count, dead_count = (9, 3) if has_zones else (replica_count, (replica_count - 1) // 2)
    ports = [BASE_PORT + index for index in range(node_count)]
    zone_flags = [("--zone", f"z{index // 3 + 1}") if has_zones else () for index in range(node_count)]
    nodes = [start_node(get_name(port), port, *flags) for port, flags in zip(ports, zone_flags)]
    initialize_cluster(ports, "--shards", "16", "--replicas", str(replica_count))
    keys = list(find_shard_keys(ports[0], 16).values())
    wait_for_settled_cluster(ports[0])
    if not is_simultaneous:
        stop_processes(nodes[-dead_count:])
        time.sleep(8)
    if not wait_for_writes(ports[0], keys, 20)[0]:
        raise RuntimeError("writes fail before the reboot")
    for shard in get_cluster_status(ports[0])["shards"][1:5]:
        print("before the reboot:", shard["shard"], get_votes(shard), "W =", shard["write_threshold"])
    marker_path = find_marker_path(nodes[1])
    stop_processes([nodes[1], *nodes[-dead_count:]])
    if not IS_CONTROL:
        simulate_reboot("n2", marker_path)
    start_node("n2", ports[1], *zone_flags[1])
    wait_for_status([ports[1]], "/healthz")
    is_serving, outcomes, elapsed_s = wait_for_writes(ports[0], keys, 30)
    summary = f"{node_count - dead_count} of {node_count} nodes run; writes to 16 shards after {elapsed_s:.0f} s: {dict(outcomes)}"
    if not is_serving:
        print(run_cli(ports[:1], "recover", "trust-disks", "--rebooted")[1])
        summary += f"; after trust-disks: {dict(wait_for_writes(ports[0], keys, 20)[1])}"
    return is_serving, summary


run_scenario(check_reboot)
