#!/usr/bin/env python3
"""A source leader that reaches only an isolated member of the destination never delivers through its followers.

By default that member is the source's leader itself, which is cut off from the destination's four other members.
With --two-cells it is a node of another cell, and the two are cut off from the rest of that cell, as if in one rack.
Both shards keep a write quorum. With --control the leader is cut off from all five members of the destination.
"""

import base64
import json
import sys
import time

from common import IS_CONTROL, call_method, create_request_id, run_cli, run_scenario, start_cluster, wait_until

OBSERVATION_S = 30
HAS_TWO_CELLS = "--two-cells" in sys.argv


def get_shard(ports: list[int], key: str) -> tuple[str, set[str]]:
    """Return the leader and the members of the key's shard."""
    shard = json.loads(run_cli(ports, "shard", "show", "--key", key, "--json")[1])
    return shard["leader"], {member["node"] for member in shard["members"]}


def drop_frames(port: int, senders: set[str], receivers: set[str]) -> None:
    exit_code, output = run_cli([port], "fault", *sorted(senders), "--drop-to", ",".join(sorted(receivers)))
    if exit_code != 0:
        raise RuntimeError(f"fault exited with {exit_code}: {output}")


def check() -> tuple[bool, str]:
    ports, _ = start_cluster(16, init_flags=("--shards", "32", "--replicas", "5", "--cell-size", "8" if HAS_TWO_CELLS else "16"))
    cells = {node["name"]: node["cell"] for node in json.loads(run_cli(ports, "status", "--json")[1])["nodes"]}
    shards = {key: get_shard(ports, key) for key in (f"account/{index}" for index in range(60))}

    def is_suitable(source: str, destination: str) -> bool:
        (source_leader, source_members), (destination_leader, destination_members) = shards[source], shards[destination]
        if HAS_TWO_CELLS:
            return cells[source_leader] != cells[destination_leader]
        return source_leader != destination_leader and source_members & destination_members == (set() if IS_CONTROL else {source_leader})

    source, destination = next((source, destination) for source in shards for destination in shards if is_suitable(source, destination))
    source_leader, (destination_leader, destination_members) = shards[source][0], shards[destination]
    unreachable = {name for name in cells if cells[name] == cells[destination_leader]} if HAS_TWO_CELLS else destination_members
    rack = {source_leader} | ({min(destination_members - {destination_leader})} if HAS_TWO_CELLS and not IS_CONTROL else set())
    port = ports[int(min(set(cells) - unreachable - rack)[1:]) - 1]
    for key, balance in ((source, 1000), (destination, 0)):
        call_method(port, "Put", {"key": key, "balance": balance, "overwrite": True, "idempotency_key": "open"})
    transfer = {"from": source, "to": destination, "amount": 10}
    if not call_method(port, "Transfer", transfer | {"idempotency_key": "before"}).get("applied"):
        raise RuntimeError("the transfer before the partition failed")

    drop_frames(port, unreachable - rack, rack)
    drop_frames(port, rack, unreachable - rack)
    time.sleep(2)
    start_time = time.monotonic()
    is_applied = wait_until(lambda: call_method(port, "Transfer", transfer | {"idempotency_key": "during"}).get("applied"), OBSERVATION_S)
    elapsed_s = time.monotonic() - start_time

    for key in (source, destination):
        if not call_method(port, "Add", {"key": key, "delta": 0, "request_id": create_request_id()}).get("applied"):
            raise RuntimeError(f"the shard of {key} has no write quorum")
    next_response = call_method(port, "Transfer", transfer | {"idempotency_key": "next"})
    balances = [int(base64.b64decode(call_method(port, "Get", {"key": key})["value"])) for key in (source, destination)]
    return is_applied, (
        f"both shards apply Adds; the transfer is {'applied' if is_applied else 'still in transit'} after {elapsed_s:.1f} s; "
        f"the next transfer: {next_response.get('code') or next_response['reason'] or 'applied'}; balances {balances[0]} and {balances[1]} of 1000")


run_scenario(check)
