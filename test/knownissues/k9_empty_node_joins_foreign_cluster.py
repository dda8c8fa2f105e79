#!/usr/bin/env python3
"""The empty n1 of a new cluster starts at the address of another cluster's dead n1. It joins that cluster and serves its balances.

--control: the new node has its own --cluster-name.
"""

import time

from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_cluster, stop_processes, wait_for_status
from faults import FIVE_REPLICAS, call_until_outcome, get_balance, put_balance, start_node_on_machine


def check_join() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=FIVE_REPLICAS)
    put_balance(ports[1], "account/1", 1000)
    stop_processes(nodes[:1])
    flags = ("--cluster-name", "staging") if IS_CONTROL else ()
    new_ports = [ports[0], *(BASE_PORT + 10 + index for index in range(4))]
    for index, port in enumerate(new_ports):
        start_node_on_machine(f"n{index + 1}", port, "staging", *flags, directory=f"staging{index + 1}")
    wait_for_status(new_ports, "/healthz")
    time.sleep(3)
    exit_code, output = run_cli(new_ports, "init", *map(format_address, new_ports), *FIVE_REPLICAS)
    print(f"init of the new cluster: exit {exit_code}: {output}")
    call_until_outcome(new_ports[0], "Put", {"key": "account/1", "balance": 5, "overwrite": True, "idempotency_key": "test-data"}, 5)
    balance = get_balance(ports[1], "account/1")
    return balance == 1000, f"after a Put of 5 through the new node, the first cluster's balance of 1000 is {balance}"


run_scenario(check_join)
