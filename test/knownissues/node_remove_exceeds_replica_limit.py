#!/usr/bin/env python3
"""`node remove` of a healthy node takes the others beyond the limit of 16,384 replicas per node, with no refusal or warning.

Six nodes have 18,000 shards of 5 replicas. --control uses 12,000 shards.
"""

import collections

from common import BASE_PORT, IS_CONTROL, run_cli, run_scenario, start_node
from outage_helpers import get_cluster_status, get_name, initialize_cluster

MAX_REPLICAS_PER_NODE = 16384


def check_removal() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(6)]
    for port in ports:
        start_node(get_name(port), port)
    initialize_cluster(ports, "--shards", "12000" if IS_CONTROL else "18000", "--replicas", "5")
    exit_code, output = run_cli(ports[:5], "node", "remove", "n6", "--no-wait")
    print(output)
    counts = collections.Counter(name for shard in get_cluster_status(ports[0])["shards"] for name in shard["intended_members"])
    return max(counts.values()) <= MAX_REPLICAS_PER_NODE or str(MAX_REPLICAS_PER_NODE) in output.replace(",", ""), (
        f"node remove: exit code {exit_code}; the map now assigns up to {max(counts.values())} replicas to a node")


run_scenario(check_removal)
