#!/usr/bin/env python3
"""Writes complete while W votes are responsive.

The leader is cut off with an uncommitted write. The other four nodes elect a leader, whose first entry reaches them but does not commit.
One more election raises the term and fails. Then the four reach the first leader, but not each other. With --control the term does not rise again.
"""

import time
from typing import Callable, Sequence

from cluster_helpers import add_one, get_name, get_port, list_replicas, run_parallel, set_fault
from common import IS_CONTROL, call_method, create_request_id, run_scenario, start_cluster, wait_until

SHARD = 1
TIMEOUT_S = 30


def cut_links(port: int, others: Sequence[int], **fault: object) -> None:
    set_fault(port, drop_to=[get_name(other) for other in others if other != port], **fault)


def read_fields(ports: Sequence[int], field: str) -> list[int]:
    return [int(list_replicas(port)[SHARD][field]) for port in ports]


def check_progress() -> tuple[bool, str]:
    ports, _ = start_cluster(5, init_flags=("--shards", "1", "--replicas", "5"))
    if not add_one(ports[0], "account/1").get("applied"):
        raise RuntimeError("an Add fails before the partition")
    hub = get_port(list_replicas(ports[0])[SHARD]["leader"])
    spokes = [port for port in ports if port != hub]
    link_delays = {get_name(port): "0.4s" for port in spokes}

    def connect_spokes_until(predicate: Callable[[], bool]) -> None:
        """Connect the spokes with a delay that is long enough to cut them between a request and its reply."""
        run_parallel(lambda port: cut_links(port, [hub], link_delays=link_delays), spokes)
        if not wait_until(predicate, 60):
            raise RuntimeError("the four nodes hold no election in 60 s")
        run_parallel(lambda port: cut_links(port, ports, link_delays=link_delays), spokes)
        time.sleep(5)
        print({field: read_fields([hub, *spokes], field) for field in ("term", "last_term", "last_index", "commit_index")})

    run_parallel(lambda port: set_fault(port, link_delays=link_delays), spokes)
    cut_links(hub, spokes)
    call_method(hub, "Add", {"key": "account/1", "delta": 1, "request_id": create_request_id()}, timeout_s=0.1)
    first_term = read_fields([hub], "last_term")[0]
    connect_spokes_until(lambda: max(read_fields(spokes, "last_term")) > first_term)
    if not IS_CONTROL:
        connect_spokes_until(lambda: max(read_fields(spokes, "term")) > max(read_fields(spokes, "last_term")))
    run_parallel(lambda port: cut_links(port, spokes), spokes)
    set_fault(hub)
    is_applied = wait_until(lambda: add_one(hub, "account/1").get("applied"), TIMEOUT_S)
    return is_applied, f"an Add through {get_name(hub)}, which reaches all five votes, returns {add_one(hub, 'account/1').get('message', 'applied')}"


run_scenario(check_progress)
