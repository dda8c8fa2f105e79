#!/usr/bin/env python3
"""A shard that moves to another cell retries the join of one dead node without end.

17 nodes form cells of 9 and 8. One node of the smaller cell is killed, and a new node is added to that cell.
--control kills no node. WAIT_S sets the timeout of `node add`.
"""

import json
import os
import time

from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, send_request, start_cluster, start_node, stop_processes, wait_for_status

NODE_COUNT = 17
WAIT_S = float(os.environ.get("WAIT_S", "100"))


def get_status(port: int) -> dict:
    status, text = send_request(port, "/wqkv.v1.Admin/GetClusterStatus", {"include_shards": True})
    if status != 200:
        raise RuntimeError(f"GetClusterStatus returned {status}: {text}")
    return json.loads(text)


def check_node_add() -> tuple[bool, str]:
    ports, nodes = start_cluster(NODE_COUNT, ["--max-procs", "1"], ["--cell-size", "8", "--shards", "1024"])
    names_by_cell: dict[int, list[str]] = {}
    for node in get_status(ports[0])["nodes"]:
        names_by_cell.setdefault(node["cell"], []).append(node["name"])
    if sorted(map(len, names_by_cell.values())) != [8, 9]:
        raise RuntimeError(f"the cells are {names_by_cell}, expected sizes 8 and 9")
    dead_name = min(names_by_cell.values(), key=len)[-1]
    dead_index = int(dead_name[1:]) - 1
    if not IS_CONTROL:
        stop_processes([nodes[dead_index]])
        time.sleep(5)
    del ports[dead_index]

    new_name, new_port = f"n{NODE_COUNT + 1}", BASE_PORT + NODE_COUNT
    start_node(new_name, new_port, "--max-procs", "1")
    wait_for_status([new_port], "/healthz")
    start_time = time.monotonic()
    exit_code, output = run_cli(ports, "node", "add", format_address(new_port), timeout_s=WAIT_S)
    elapsed_s = time.monotonic() - start_time
    print(*output.splitlines()[-3:], sep="\n")
    if exit_code not in (0, 124):
        raise RuntimeError(f"node add exited with {exit_code}: {output}")

    stuck = [shard for shard in get_status(ports[0])["shards"]
             if new_name in shard["intended_members"] and all(member["node"] != new_name for member in shard["members"])]
    for shard in stuck:
        print(f"shard {shard['shard']}: epoch {shard['epoch']}, intended members {shard['intended_members']}, last change: {shard['reason']}")
    if exit_code == 0:
        return True, f"node add ended after {elapsed_s:.0f} s"
    return False, f"node add still waits after {elapsed_s:.0f} s for {len(stuck)} shards; its output names the dead node: {dead_name in output}"


run_scenario(check_node_add)
