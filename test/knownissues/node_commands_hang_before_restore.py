#!/usr/bin/env python3
"""`node add` and `node replace` must end on a cluster that was created with `init --for-restore`.

An explicit refusal also passes. --control omits --for-restore.
"""

import json

from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_cluster, start_node, wait_for_status

TIMEOUT_S = 30


def check_commands() -> tuple[bool, str]:
    ports, _ = start_cluster(7, init_flags=("--shards", "16") if IS_CONTROL else ("--shards", "16", "--for-restore"))
    added_port, replacement_port = BASE_PORT + 7, BASE_PORT + 8
    start_node("n8", added_port)
    start_node("n9", replacement_port)
    wait_for_status([added_port, replacement_port], "/healthz")
    exit_codes = {}
    for label, arguments in [("add", [format_address(added_port)]), ("replace", ["n7", format_address(replacement_port)])]:
        exit_codes[label], output = run_cli(ports[:3], "node", label, *arguments, timeout_s=TIMEOUT_S)
        print(f"node {label}: exit code {exit_codes[label]}: {output.splitlines()[-1]}", flush=True)
    status = json.loads(run_cli(ports[:3], "status", "--json")[1])
    replica_counts = {node["name"]: node["replica_count"] for node in status["nodes"] if node["name"] in ("n7", "n8", "n9")}
    return 124 not in exit_codes.values(), f"exit codes {exit_codes} (124: no end after {TIMEOUT_S} s); replica counts {replica_counts}; shards moving {status['shards_moving']}"


run_scenario(check_commands)
