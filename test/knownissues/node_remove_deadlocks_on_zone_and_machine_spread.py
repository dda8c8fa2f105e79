#!/usr/bin/env python3
"""`node remove` must finish in a healthy cluster whose zones each have the machines host-1 to host-3.

--control makes the machine labels unique by a zone prefix.
"""

import json
import os

from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_node, wait_for_status

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", "60"))


def check_remove() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(9)]
    for index, port in enumerate(ports):
        zone, machine = "abc"[index % 3], f"host-{index // 3 + 1}"
        start_node(f"n{index + 1}", port, "--zone", zone, "--machine", f"{zone}-{machine}" if IS_CONTROL else machine)
    wait_for_status(ports, "/healthz")
    exit_code, output = run_cli(ports, "init", *map(format_address, ports), "--shards", "32")
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
    wait_for_status(ports, "/readyz")
    exit_code, output = run_cli(ports[:3], "node", "remove", "n9", timeout_s=TIMEOUT_S)
    print(output, flush=True)
    if exit_code == 0:
        return True, "node remove finished"
    status = json.loads(run_cli(ports[:3], "status", "--shards", "--json")[1])
    blocked_shards = [shard for shard in status["shards"] if any(member["node"] == "n9" for member in shard["members"])]
    for shard in blocked_shards[:2]:
        print(f"shard {shard['shard']}: epoch {shard['epoch']}, members {sorted(member['node'] for member in shard['members'])}, intended {sorted(shard['intended_members'])}")
    healthy_count = sum(node["health"] == "healthy" for node in status["nodes"])
    return False, f"node remove exited with {exit_code} (124: no end after {TIMEOUT_S} s); n9 keeps {len(blocked_shards)} replicas, and {healthy_count} of 9 nodes are healthy"


run_scenario(check_remove)
