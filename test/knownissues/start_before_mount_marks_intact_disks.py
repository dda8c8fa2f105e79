#!/usr/bin/env python3
"""Nodes that once started before their volume was mounted report a rollback of their intact disks, and no shard serves again.

Three of five nodes start on empty directories for 5 s, in which nothing can commit, and then restart on their real directories.
--control: they stay down for that time instead.
"""

import os
import shutil
import signal
import time

from common import IS_CONTROL, run_scenario, start_cluster, start_node, stop_processes, wait_for_status
from faults import FIVE_REPLICAS, get_balance, get_path, put_balance, read_log

NAMES = ("n1", "n2", "n3")


def check_recovery() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=FIVE_REPLICAS)
    put_balance(ports[4], "account", 100)
    stop_processes(nodes[:3], signal.SIGKILL)
    for name in NAMES:
        os.rename(get_path(name), get_path(name + ".unmounted"))
    empty_nodes = [] if IS_CONTROL else [start_node(name, port) for name, port in zip(NAMES, ports)]
    time.sleep(5)
    stop_processes(empty_nodes, signal.SIGTERM)
    for name, port in zip(NAMES, ports):
        shutil.rmtree(get_path(name), ignore_errors=True)
        os.rename(get_path(name + ".unmounted"), get_path(name))
        start_node(name, port)
    wait_for_status(ports, "/healthz")
    balance = get_balance(ports[4], "account", 30)
    rollback_count = sum("kind=disk_rollback" in read_log(name) for name in NAMES)
    return balance == 100, f"{rollback_count} of 3 intact disks were reported as rolled back; Get returned {balance}"


run_scenario(check_recovery)
