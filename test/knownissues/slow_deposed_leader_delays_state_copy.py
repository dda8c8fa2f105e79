#!/usr/bin/env python3
"""A replica waits for the state copy of a slow, deposed leader, although the new leader could send one in a second.

Five nodes have 60 MB in one shard. A follower restarts and needs a state copy. Once that begins to arrive, the leader's uplink
falls to 2 Mbit/s, and another node takes over. --control kills the leader instead.
"""

import time

from cluster_helpers import call_admin, get_name, get_port, set_fault
from common import BASE_PORT, IS_CONTROL, create_request_id, run_scenario, start_cluster, start_node, stop_processes, wait_until
from faults import call_until_outcome, show_shard

VALUE_BYTES = 60_000
KEY_COUNT = 1_000
UPLINK_BITS_PER_SECOND = 2_000_000
CATCH_UP_TIMEOUT_S = 40


def write_values(port: int, key_count: int) -> None:
    for index in range(key_count):
        response = call_until_outcome(port, "Put", {"key": f"key/{index}", "value": "x" * VALUE_BYTES, "overwrite": True, "request_id": create_request_id()})
        if not response.get("applied"):
            raise RuntimeError(f"Put of key/{index} returned {response}")


def count_sent_copies(port: int) -> int:
    return int(call_admin(port, "GetNodeStatus", {})["counters"].get("snapshots_sent", 0))


def show_replica(port: int) -> dict:
    return call_admin(port, "ShowShard", {"shard": 1, "local": True})


def check_catch_up() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "1", "--replicas", "5"))
    lagging_port = next(port for port in ports if get_name(port) != show_shard(ports, "key/0")["leader"])
    stop_processes([nodes[lagging_port - BASE_PORT]])
    ports.remove(lagging_port)
    write_values(ports[0], KEY_COUNT)
    leader_port = get_port(show_shard(ports, "key/0")["leader"])
    ports.remove(leader_port)
    initial_count = count_sent_copies(leader_port)
    start_node(get_name(lagging_port), lagging_port)
    deadline = time.monotonic() + 20
    while count_sent_copies(leader_port) == initial_count:
        if time.monotonic() > deadline:
            raise RuntimeError("the leader began no state copy within 20 s")
    time.sleep(0.05)
    if IS_CONTROL:
        stop_processes([nodes[leader_port - BASE_PORT]])
    else:
        set_fault(leader_port, bits_per_second=UPLINK_BITS_PER_SECOND)
    if not wait_until(lambda: write_values(ports[0], 1) or get_port(show_replica(ports[0]).get("leader") or get_name(leader_port)) in ports, 30):
        raise RuntimeError("no other node took over within 30 s")
    start_time, expected_index = time.monotonic(), int(show_replica(ports[0])["applied_index"])
    has_caught_up = wait_until(lambda: write_values(ports[0], 1) or int(show_replica(lagging_port).get("applied_index", 0)) >= expected_index, CATCH_UP_TIMEOUT_S)
    return has_caught_up, f"{get_name(lagging_port)} has {'' if has_caught_up else 'not '}caught up {time.monotonic() - start_time:.1f} s after a healthy node took over"


run_scenario(check_catch_up)
