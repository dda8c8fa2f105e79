#!/usr/bin/env python3
"""A leader whose descriptors are used up by client connections keeps its shards while no new client reaches it.

The limit of the leader is 64 above its idle use. A pool of 1,000 connections exceeds that, and replaces each connection after
--lifetime seconds (7), so a new connection waits about that long in the accept queue.
Each probe is a `wqkv add`. --control sets no limit.
"""

import collections
import os
import resource
import socket
import threading
import time

from common import IS_CONTROL, WORK_DIRECTORY, run_cli, run_scenario, start_cluster
from outage_helpers import call_admin, find_shard_keys, get_option, wait_for_settled_cluster

CONNECTION_COUNT = int(get_option("--connections", "1000"))
DURATION_S = 50


def run_connection_pool(port: int, stop_event: threading.Event) -> None:
    """Keep CONNECTION_COUNT connections open, and replace the oldest at a constant rate."""
    connections: collections.deque[socket.socket] = collections.deque()
    interval_s, deadline = float(get_option("--lifetime", "7")) / CONNECTION_COUNT, time.monotonic() + 2 * DURATION_S
    while time.monotonic() < deadline and not stop_event.wait(interval_s if len(connections) == CONNECTION_COUNT else 0):
        if len(connections) == CONNECTION_COUNT:
            connections.popleft().close()
        connection = socket.socket()
        connection.setblocking(False)
        connection.connect_ex(("127.0.0.1", port))
        connections.append(connection)
    for connection in connections:
        connection.close()


def check_descriptor_shortage() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "8", "--replicas", "5"))
    wait_for_settled_cluster(ports[0])
    # Only n1 has forwarded calls, so no other node has a session to it, as in a cluster with only Go clients.
    key = next(key for key in find_shard_keys(ports[0], 8).values() if call_admin(ports[0], "ShowShard", {"key": key})["leader"] == "n1")
    leader_port, leader, other_ports = ports[0], nodes[0], ports[1:]
    if not IS_CONTROL:
        limit = len(os.listdir(f"/proc/{leader.pid}/fd")) + int(get_option("--spare", "64"))
        resource.prlimit(leader.pid, resource.RLIMIT_NOFILE, (limit, limit))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    stop_event = threading.Event()
    if CONNECTION_COUNT:
        threading.Thread(target=run_connection_pool, args=(leader_port, stop_event), daemon=True).start()
    time.sleep(1)
    start_time, probes = time.monotonic(), []
    while (started_s := time.monotonic() - start_time) < DURATION_S:
        exit_code, output = run_cli(other_ports, "add", key, "1", "--create", "--timeout", "5s")
        view = call_admin(other_ports[0], "ShowShard", {"key": key, "local": True})
        probes.append((started_s, exit_code))
        print(f"{started_s:.1f} s: exit code {exit_code} after {time.monotonic() - start_time - started_s:.1f} s, leader {view.get('leader')}: {output[:200] if exit_code else 'applied'}")
        time.sleep(1)
    stop_event.set()
    with open(os.path.join(WORK_DIRECTORY, "n1.log")) as log_file:
        print("handovers in the log of n1:", log_file.read().count("hands over its leaderships"))
    failure_times = [started_s for started_s, exit_code in probes if exit_code != 0]
    late_count = sum(started_s > 15 for started_s in failure_times)
    return late_count == 0, f"{len(failure_times)} of {len(probes)} writes failed, {late_count} of them over 15 s after the shortage began, with 4 of 5 nodes healthy"


run_scenario(check_descriptor_shortage)
