#!/usr/bin/env python3
"""`init` and `node replace` must be repeatable when --advertise-address differs from the given address.

--control starts the nodes without --advertise-address.
"""

import json
import time

from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_node, wait_for_status


def check_commands() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(8)]
    for index, port in enumerate(ports):
        start_node(f"n{index + 1}", port, *([] if IS_CONTROL else ["--advertise-address", f"localhost:{port}"]))
    wait_for_status(ports, "/healthz")
    members = ports[:7]
    init_arguments = ["init", *map(format_address, members), "--shards", "64"]
    exit_code, output = run_cli(members, *init_arguments)
    if exit_code != 0:
        raise RuntimeError(f"the first init exited with {exit_code}: {output}")
    wait_for_status(members, "/startupz")
    time.sleep(2)
    replace_arguments = ["node", "replace", "n3", format_address(ports[7])]
    exit_codes = {}
    for label, arguments in [("repeated init", init_arguments), ("node replace", replace_arguments), ("repeated node replace", replace_arguments)]:
        exit_codes[label], output = run_cli(members, *arguments)
        print(f"{label}: exit code {exit_codes[label]}: {output.splitlines()[-1][:160]}", flush=True)
    nodes = json.loads(run_cli(members[:2], "status", "--json")[1])["nodes"]
    state = next((node["state"] for node in nodes if node["name"] == "n3"), "removed")
    return not any(exit_codes.values()) and state == "removed", f"exit codes {exit_codes}; n3 is {state}"


run_scenario(check_commands)
