#!/usr/bin/env python3
"""With n4 and n5 at their disk limit and the link n1-n2 cut, n1 and n2 keep their shards and refuse writes.

n3 reaches n1 and n2, which is a write quorum with free space. --control cuts no link.
"""

import signal
import time

from common import IS_CONTROL, run_scenario, start_cluster, start_node, stop_processes, wait_for_status
from outage_helpers import LIMITED_FLAGS, add_to_key, find_shard_keys, get_cluster_status, get_name, get_option, get_votes, set_fault, wait_for_writes


def check_cut_link() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    keys = find_shard_keys(ports[2], 16)
    for index in (3, 4):
        stop_processes([nodes[index]], signal.SIGTERM)
        start_node(get_name(ports[index]), ports[index], *LIMITED_FLAGS)
        wait_for_status([ports[index]], "/startupz")
    time.sleep(5)
    if not wait_for_writes(ports[2], list(keys.values()), 20)[0]:
        raise RuntimeError("writes fail with two limited nodes and no cut link")
    if not IS_CONTROL:
        set_fault(ports[0], drop_to=["n2"])
        set_fault(ports[1], drop_to=["n1"])
    time.sleep(3)
    is_serving, outcomes, elapsed_s = wait_for_writes(ports[2], list(keys.values()), float(get_option("--seconds", "45")))
    for shard in get_cluster_status(ports[2])["shards"][1:]:
        response = add_to_key(ports[2], keys[shard["shard"]])
        print(shard["shard"], shard.get("leader"), get_votes(shard), "serving:", shard.get("serving"), response.get("message", "applied"))
    return is_serving, f"writes to 16 shards through n3 after {elapsed_s:.0f} s: {dict(outcomes)}"


run_scenario(check_cut_link)
