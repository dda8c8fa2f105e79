#!/usr/bin/env python3
"""K502: each node drops its frames to two random nodes of its cell. No transfer may be refused for its destination."""

import collections
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_helpers import call_admin, get_name, get_port, set_fault
from common import IS_CONTROL, call_method, create_request_id, run_scenario, start_cluster

NODE_COUNT = 32
RATE = 200
SEED = 1
DURATION_S = 25


def check_transfers() -> tuple[bool, str]:
    generator = random.Random(SEED)
    ports, _ = start_cluster(NODE_COUNT, ["--max-procs", "1", "--min-log-size", "4MiB"], ["--shards", "96", "--replicas", "5"])
    cells = {node["name"]: node.get("cell", 0) for node in call_admin(ports[0], "GetClusterStatus", {})["nodes"]}
    keys = [f"k{index}" for index in range(400)]
    for key in keys:
        assert call_method(ports[0], "Put", {"key": key, "balance": 1000000, "overwrite": True, "request_id": create_request_id()}).get("applied")
    shards = {key: call_admin(ports[0], "ShowShard", {"key": key}, 10) for key in keys}
    drops = {name: generator.choices(sorted(peer for peer in cells if cells[peer] == cells[name]), k=2) for name in sorted(cells)}
    for name, peers in drops.items():
        set_fault(get_port(name), drop_to=[] if IS_CONTROL else [peer for peer in peers if peer != name])
    start = time.monotonic()

    def send_transfer(port: int, source: str, destination: str) -> str:
        sent = time.monotonic()
        answer = call_method(port, "Transfer", {"from": source, "to": destination, "amount": 1, "request_id": create_request_id()})
        if answer.get("applied"):
            return "applied"
        ends = [(shards[key]["shard"], shards[key]["leader"], cells[shards[key]["leader"]]) for key in (source, destination)]
        print(f"at {sent - start:.1f} s, after {time.monotonic() - sent:.1f} s, by {get_name(port)}, (shard, first leader, cell) {ends}: {answer.get('message')}")
        return re.sub(r"\d+", "N", f"{answer.get('code')}: {answer.get('message')}")[:110]

    futures = []
    with ThreadPoolExecutor(400) as executor:
        while time.monotonic() < start + DURATION_S:
            futures.append(executor.submit(send_transfer, generator.choice(ports), *generator.sample(keys, 2)))
            time.sleep(1 / RATE)
    outcomes = collections.Counter(future.result() for future in futures)
    print(outcomes)
    # The other failures are calls to a node that is itself cut off from the source.
    failed_count = sum(count for outcome, count in outcomes.items() if "which has the key `to`" in outcome)
    return failed_count == 0, f"{failed_count} of {len(futures)} transfers were refused for their destination; expected 0"


run_scenario(check_transfers)
