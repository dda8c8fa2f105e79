#!/usr/bin/env python3
"""Peers follow a node that restarts with its data at another address.

n1 starts at a second port behind a 300 ms link, is killed as soon as the map has that port, and restarts at its first port.
With --control it is killed only once it passes /startupz at the second port.
"""

import time

from cluster_helpers import set_fault
from common import BASE_PORT, IS_CONTROL, run_scenario, send_request, start_cluster, start_node, stop_processes, wait_for_status, wait_until
from lead_helpers import FIVE_REPLICAS, read_log


def check_return() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=FIVE_REPLICAS)
    second_port = BASE_PORT + 10
    stop_processes([nodes[0]])
    moved_node = start_node("n1", second_port)
    wait_for_status([second_port], "/healthz")
    set_fault(second_port, network_delay="0.3s")
    if not wait_until(lambda: "changed this node's address" in read_log("n1"), 40):
        raise RuntimeError("n1 does not commit its second address")
    if IS_CONTROL:
        set_fault(second_port)
        wait_for_status([second_port], "/startupz")
        time.sleep(1)
    stop_processes([moved_node])
    start_node("n1", ports[0])
    is_started = wait_until(lambda: send_request(ports[0], "/startupz")[0] == 200, 40)
    return is_started, f"/startupz at the first address, within 40 s: {send_request(ports[0], '/startupz')}"


run_scenario(check_return)
