#!/usr/bin/env python3
"""`node replace` of n5 by n6 ends although n1 is dead, in a cluster of five nodes with five replicas.

With --control n1 keeps running.
"""

import time

from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_cluster, start_node, stop_processes, wait_for_status
from faults import wait_for_recovery

TIMEOUT_S = 35


def check_replacement() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "8", "--replicas", "5"))
    wait_for_recovery(ports)
    if not IS_CONTROL:
        stop_processes(nodes[:1])
    start_node("n6", BASE_PORT + 5)
    wait_for_status([BASE_PORT + 5], "/healthz")
    time.sleep(6)
    arguments = ("node", "replace", "n5", format_address(BASE_PORT + 5))
    exit_code, output = run_cli(ports[1:4], *arguments, timeout_s=TIMEOUT_S)
    print(output[-600:])
    if exit_code == 0:
        return True, "node replace ends"
    if exit_code != 124:
        raise RuntimeError(f"node replace exited with {exit_code}, expected 0 or no end")
    start_node("n1", ports[0])
    return False, f"node replace does not end within {TIMEOUT_S} s; once n1 runs, it exits with {run_cli(ports[1:4], *arguments, timeout_s=60)[0]}"


run_scenario(check_replacement)
