#!/usr/bin/env python3
"""A Go client needs one live endpoint.

All nodes are copied and then move to new ports. A client starts, with both sets of ports as its endpoints. The nodes then go back
to the copies and to their first ports. With --control the client starts after the rollback.
"""

import shutil
import signal
import time

from backup_helpers import build_path
from cluster_helpers import get_name
from common import IS_CONTROL, format_address, run_cli, run_scenario, start_cluster, start_node, stop_processes, wait_for_status, wait_until
from go_client import GoClient, build_driver
from lead_helpers import FIVE_REPLICAS, put_balance


def check_client() -> tuple[bool, str]:
    build_driver()
    ports, nodes = start_cluster(5, init_flags=FIVE_REPLICAS)
    new_ports = [port + 10 for port in ports]
    put_balance(ports[0], "account/1", 100)
    stop_processes(nodes, signal.SIGTERM)
    for port in ports:
        shutil.copytree(build_path(get_name(port)), build_path(get_name(port) + ".old"))
    nodes = [start_node(get_name(port), port) for port in ports]
    wait_for_status(ports, "/readyz")
    for index, (port, new_port) in enumerate(zip(ports, new_ports)):
        stop_processes([nodes[index]], signal.SIGTERM)
        nodes[index] = start_node(get_name(port), new_port, "--advertise-address", format_address(new_port))
        wait_for_status([new_port], "/startupz")
    time.sleep(1)
    store = None if IS_CONTROL else GoClient(ports + new_ports)
    stop_processes(nodes, signal.SIGTERM)
    for port in ports:
        start_node(get_name(port), port, directory=get_name(port) + ".old")
    wait_for_status(ports, "/healthz")
    run_cli(ports, "recover", "clear-lost-state", "--all")
    wait_for_status(ports, "/readyz")
    store = store or GoClient(ports + new_ports)
    is_served = wait_until(lambda: not store.call_method("get", "account/1")["error_class"], 30)
    return is_served, f"all five endpoints are ready; after up to 30 s the client's Get returns {store.call_method('get', 'account/1')}"


run_scenario(check_client)
