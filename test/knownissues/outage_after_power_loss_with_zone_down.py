#!/usr/bin/env python3
"""After a power loss of all nodes, two of three zones return and no shard serves.

Options: --replicas N (6); --reweighting off (equal votes). --control keeps the flush markers, as a restart of the processes does.
"""

from common import BASE_PORT, IS_CONTROL, run_cli, run_scenario, start_node, stop_processes, wait_for_status
from outage_helpers import (
    find_marker_path, find_shard_keys, get_cluster_status, get_name, get_option, get_votes, initialize_cluster, simulate_reboot, wait_for_settled_cluster,
    wait_for_writes,
)


def check_power_loss() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(9)]
    zone_flags = [("--zone", f"z{index // 3 + 1}", "--reweighting", get_option("--reweighting", "on")) for index in range(9)]
    nodes = [start_node(get_name(port), port, *flags) for port, flags in zip(ports, zone_flags)]
    initialize_cluster(ports, "--shards", "16", "--replicas", get_option("--replicas", "6"))
    keys = list(find_shard_keys(ports[0], 16).values())
    wait_for_settled_cluster(ports[0])
    if not wait_for_writes(ports[0], keys, 20)[0]:
        raise RuntimeError("writes fail before the power loss")
    marker_paths = [find_marker_path(node) for node in nodes]
    stop_processes(nodes)
    for port, flags, marker_path in list(zip(ports, zone_flags, marker_paths))[:6]:
        if not IS_CONTROL:
            simulate_reboot(get_name(port), marker_path)
        start_node(get_name(port), port, *flags)
    wait_for_status(ports[:6], "/healthz")
    is_serving, outcomes, elapsed_s = wait_for_writes(ports[0], keys, 30)
    summary = f"zones z1 and z2 run; writes to 16 shards after {elapsed_s:.0f} s: {dict(outcomes)}"
    if not is_serving:
        for shard in get_cluster_status(ports[0])["shards"]:
            if not shard.get("serving"):
                print("shard", shard.get("shard", 0), "does not serve:", get_votes(shard), "W =", shard["write_threshold"])
        print(run_cli(ports[:1], "recover", "trust-disks", "--rebooted")[1])
        summary += f"; after trust-disks: {dict(wait_for_writes(ports[0], keys, 20)[1])}"
    return is_serving, summary


run_scenario(check_power_loss)
