#!/usr/bin/env python3
"""A request ID is kept for request_retention, and then refused as expired.

Four of eight nodes are dead, the others restart, and the retention is 3 s. The writes go to shards that still serve. With --control none restarts.
"""

import time

from cluster_helpers import find_shard_keys, get_name
from common import IS_CONTROL, call_method, create_request_id, run_scenario, start_cluster, start_node, stop_processes
from lead_helpers import FIVE_REPLICAS, list_members

WAIT_S = 30


def check_expiry() -> tuple[bool, str]:
    ports, nodes = start_cluster(8, init_flags=(*FIVE_REPLICAS, "--request-retention", "3s"))
    live_ports = ports[:4]
    keys = [key for key in find_shard_keys(ports[0], 16).values() if len(set(list_members(ports[0], key)) & set(map(get_name, live_ports))) >= 3]
    time.sleep(4)
    stop_processes(nodes[len(live_ports):])
    if not IS_CONTROL:
        stop_processes(nodes)
        for port in live_ports:
            start_node(get_name(port), port)
    time.sleep(8)
    requests = [{"key": key, "delta": 1, "create": True, "request_id": create_request_id()} for key in keys]
    if not all(call_method(ports[0], "Add", request).get("applied") for request in requests):
        raise RuntimeError("a shard with a live majority does not serve")
    time.sleep(WAIT_S)
    retained_count = sum(call_method(ports[0], "Resolve", {"key": request["key"], "request_id": request["request_id"]}).get("outcome") == "applied" for request in requests)
    return retained_count == 0, f"{retained_count} of {len(requests)} outcomes are still stored after {WAIT_S} s, with a retention of 3 s; expected 0"


run_scenario(check_expiry)
