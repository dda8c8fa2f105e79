#!/usr/bin/env python3
"""n1 and n2 are cut off from n3 to n5. When n6 and n7 then reach their disk limit, n1 and n2 keep their shards and refuse writes.

n3 to n5 have free space and suffice for a write quorum, but no leader hands over to a node that it does not reach. --control cuts no link.
"""

import signal
import time

from cluster_helpers import run_parallel
from common import IS_CONTROL, run_scenario, start_cluster, start_node, stop_processes, wait_for_status
from outage_helpers import LIMITED_FLAGS, find_shard_keys, get_name, get_port, set_fault, wait_for_writes

CUT_LINKS = {"n1": ["n3", "n4", "n5"], "n2": ["n3", "n4", "n5"], "n3": ["n1", "n2"], "n4": ["n1", "n2"], "n5": ["n1", "n2"]}
TIMEOUT_S = 45


def check_cut_links() -> tuple[bool, str]:
    ports, nodes = start_cluster(7, init_flags=("--shards", "16", "--replicas", "7"))
    keys, gateway_port = list(find_shard_keys(ports[0], 16).values()), ports[-1]
    if not IS_CONTROL:
        run_parallel(lambda name: set_fault(get_port(name), drop_to=CUT_LINKS[name]), CUT_LINKS)
    time.sleep(15)
    if not wait_for_writes(gateway_port, keys, 20)[0]:
        raise RuntimeError("writes fail before any node is limited")
    for index in (-2, -1):
        stop_processes([nodes[index]], signal.SIGTERM)
        start_node(get_name(ports[index]), ports[index], *LIMITED_FLAGS)
        wait_for_status([ports[index]], "/startupz")
        time.sleep(5)
    is_serving, outcomes, elapsed_s = wait_for_writes(gateway_port, keys, TIMEOUT_S)
    return is_serving, f"writes to 16 shards through {get_name(gateway_port)}, which reaches every node, after {elapsed_s:.0f} s: {dict(outcomes)}"


run_scenario(check_cut_links)
