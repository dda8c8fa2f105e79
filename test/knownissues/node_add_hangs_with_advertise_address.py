#!/usr/bin/env python3
"""`node add` of a node with another --advertise-address never ends while an unrelated node is dead.

The new node advertises localhost:PORT and is added as 127.0.0.1:PORT. --control omits --advertise-address.
"""

import time

from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_cluster, start_node, stop_processes, wait_for_status, wait_until
from outage_helpers import get_cluster_status, get_votes, wait_for_settled_cluster


def check_add() -> tuple[bool, str]:
    ports, nodes = start_cluster(8, init_flags=("--shards", "64", "--rebuild-delay", "2s"))
    wait_for_settled_cluster(ports[0])
    stop_processes([nodes[7]])
    if not wait_until(lambda: all("n8" not in get_votes(shard) for shard in get_cluster_status(ports[0])["shards"]), 60):
        raise RuntimeError("the replicas of n8 are not rebuilt after 60 s")
    new_port = BASE_PORT + 8
    start_node("n9", new_port, *(() if IS_CONTROL else ("--advertise-address", f"localhost:{new_port}")))
    wait_for_status([new_port], "/healthz")
    start_time = time.monotonic()
    exit_code, output = run_cli(ports[:7], "node", "add", format_address(new_port), timeout_s=60)
    print(output[-400:])
    shards = get_cluster_status(ports[0])["shards"]
    missing_count = sum("n9" in shard["intended_members"] and "n9" not in get_votes(shard) for shard in shards)
    return exit_code == 0, (f"node add: exit code {exit_code} (124: still waiting) after {time.monotonic() - start_time:.0f} s; "
                            f"n9 lacks {missing_count} of its replicas; last line: {output.splitlines()[-1]!r}")


run_scenario(check_add)
