#!/usr/bin/env python3
"""A repeated `init` of 50 addresses must succeed after the node that it omitted has started.

The omitted address is the first argument. --control omits the last one instead.
"""

from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_node, wait_for_status

NODE_COUNT = 50
START_TIMEOUT_S = 25


def check_repeated_init() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(NODE_COUNT)]
    omitted_port = ports[-1] if IS_CONTROL else ports[0]
    started_ports = [port for port in ports if port != omitted_port]
    for port in started_ports:
        start_node(f"n{port - BASE_PORT + 1}", port)
    wait_for_status(started_ports, "/healthz", 60)
    arguments = ["init", *map(format_address, ports), "--shards", "32", "--start-timeout", f"{START_TIMEOUT_S}s"]
    exit_code, output = run_cli(started_ports[:3], *arguments, timeout_s=60)
    if exit_code != 0:
        raise RuntimeError(f"the first init exited with {exit_code}: {output}")
    start_node(f"n{omitted_port - BASE_PORT + 1}", omitted_port)
    wait_for_status([omitted_port], "/healthz")
    exit_code, output = run_cli(started_ports[:3], *arguments, timeout_s=60)
    return exit_code == 0, f"the repeated init exited with {exit_code}: {output.splitlines()[-1]}"


run_scenario(check_repeated_init)
