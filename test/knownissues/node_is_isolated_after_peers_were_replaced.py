#!/usr/bin/env python3
"""Peers follow one node that restarts with its data at a new address.

While n1 is down, its five peers are replaced in turn. With --control n1 returns at its old address.
"""

from cluster_helpers import get_name
from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, send_request, start_cluster, start_node, stop_processes, wait_for_status, wait_until
from lead_helpers import FIVE_REPLICAS


def check_return() -> tuple[bool, str]:
    ports, nodes = start_cluster(6, init_flags=(*FIVE_REPLICAS, "--rebuild-delay", "2s"))
    stop_processes([nodes[0]])
    live_ports = ports[1:]
    for index in range(1, 6):
        new_port = BASE_PORT + 10 + index
        start_node(get_name(new_port), new_port)
        wait_for_status([new_port], "/healthz")
        exit_code, output = run_cli(live_ports[::-1], "node", "replace", f"n{index + 1}", format_address(new_port), timeout_s=60)
        if exit_code != 0:
            raise RuntimeError(f"node replace exited with {exit_code}: {output}")
        stop_processes([nodes[index]])
        live_ports = [*live_ports[1:], new_port]
    port = ports[0] if IS_CONTROL else BASE_PORT + 30
    start_node("n1", port)
    is_started = wait_until(lambda: send_request(port, "/startupz")[0] == 200, 30)
    return is_started, f"/startupz of n1, within 30 s: {send_request(port, '/startupz')}"


run_scenario(check_return)
