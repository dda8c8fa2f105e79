#!/usr/bin/env python3
"""A `shard reweight` that omits a dead member must be refused, or the replica must be rebuilt.

--control lists the dead member with 0 votes.
"""

import json
import os
import time
from typing import Sequence

from common import IS_CONTROL, run_cli, run_scenario, start_cluster, stop_processes, wait_until

REBUILD_DELAY_S = 10
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", "50"))


def list_members(ports: Sequence[int]) -> list[str]:
    exit_code, output = run_cli(ports, "shard", "show", "--shard", "1", "--json")
    return [member["node"] for member in json.loads(output)["members"]] if exit_code == 0 else []


def check_rebuild() -> tuple[bool, str]:
    ports, nodes = start_cluster(8, init_flags=("--shards", "8", "--rebuild-delay", f"{REBUILD_DELAY_S}s"))
    *live_members, dead_member = list_members(ports)
    dead_index = int(dead_member[1:]) - 1
    stop_processes([nodes[dead_index]])
    del ports[dead_index]
    time.sleep(3)
    votes = [f"{name}=1" for name in live_members] + ([f"{dead_member}=0"] if IS_CONTROL else [])
    exit_code, output = run_cli(ports, "shard", "reweight", "--shard", "1", "--votes", ",".join(votes))
    print(f"shard reweight --votes {','.join(votes)}: exit code {exit_code}", flush=True)

    def count_live_members() -> int:
        return len(set(list_members(ports)) - {dead_member})

    is_rebuilt = wait_until(lambda: count_live_members() == 6, TIMEOUT_S)
    return is_rebuilt, f"shard 1 has {count_live_members()} live replicas of 6, with 2 spare nodes and a rebuild delay of {REBUILD_DELAY_S} s (timeout {TIMEOUT_S} s)"


run_scenario(check_rebuild)
