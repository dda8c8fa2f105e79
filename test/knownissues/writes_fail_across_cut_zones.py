#!/usr/bin/env python3
"""While two zones are cut from each other, writes through one keep failing for shards that the other leads.

Six healthy nodes in three zones on default settings. Zones a and c cannot reach each other, and both reach zone b.
Every shard serves, and every node reaches a write quorum. One caller per shard and node adds to a key for LOAD_S.
--control cuts nothing.
"""

import time

from cluster_helpers import Writers, find_shard_keys, get_name, initialize_cluster, list_replicas, run_parallel, set_fault
from common import BASE_PORT, IS_CONTROL, run_scenario, start_node

ZONES = ["a", "a", "b", "b", "c", "c"]
SHARD_COUNT = 24
SETTLE_S, LOAD_S = 8, 25


def check_writes() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(len(ZONES))]
    for port, zone in zip(ports, ZONES):
        start_node(get_name(port), port, "--zone", zone)
    initialize_cluster(ports, "--shards", str(SHARD_COUNT))
    keys = find_shard_keys(ports[0], SHARD_COUNT)
    near_ports, far_ports = ports[:2], ports[4:]
    if not IS_CONTROL:
        run_parallel(lambda port: set_fault(port, drop_to=[*map(get_name, far_ports)]), near_ports)
        run_parallel(lambda port: set_fault(port, drop_to=[*map(get_name, near_ports)]), far_ports)
    time.sleep(SETTLE_S)

    writers = {port: Writers([port], list(keys.values()), interval_s=1) for port in [*near_ports, *far_ports, ports[2]]}
    time.sleep(LOAD_S)
    reference, replicas = writers.pop(ports[2]), list_replicas(ports[2])
    if any(reference.failures.values()):
        raise RuntimeError("writes through n3, which reaches every node, failed too")
    failure_count, blocked_count, message = 0, 0, ""
    for port, writer in writers.items():
        for shard, key in keys.items():
            if failures := writer.failures[key]:
                acknowledged_count, message = len(writer.acknowledged_at[key]), failures[-1][1]["message"]
                failure_count, blocked_count = failure_count + len(failures), blocked_count + (acknowledged_count == 0)
                print(f"through {get_name(port)}, shard {shard} (leader {replicas[shard]['leader']}): {len(failures)} failed, {acknowledged_count} acknowledged")
    if failure_count:
        print(message)
        return False, f"{failure_count} writes failed while every shard served; {blocked_count} pairs of node and shard had no acknowledgement in {LOAD_S} s"
    return True, f"all {sum(len(times) for writer in writers.values() for times in writer.acknowledged_at.values())} writes were acknowledged"


run_scenario(check_writes)
