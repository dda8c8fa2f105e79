#!/usr/bin/env python3
"""Changes the votes of random shards, and of one key's shard every 100 ms, then restores the initial votes."""

import argparse
import collections
import concurrent.futures
import random
import time

from admin import AdminClient, AdminError

HOT_INTERVAL_S = 0.1


def draw_votes(members):
    """Gives one random member 0 or 2 votes and the others 1. The vote policy refuses some of these tables."""
    selected = random.choice(members)
    return [{"node": member["node"], "votes": random.choice((0, 2)) if member is selected else 1} for member in members]


def reweight_shards(arguments, shards, addresses, interval_s):
    admin, outcomes, changed_shards = AdminClient(arguments.certificates), collections.Counter(), {}

    def set_votes(shard, members):
        try:
            admin.call_method(addresses[shard["leader"]], "Reweight", {"shard": shard["shard"], "members": members})
            return "committed"
        except AdminError:
            return "refused or timed out"

    next_time = arguments.start_at
    while max(next_time, time.time()) < arguments.start_at + arguments.duration:
        time.sleep(max(next_time - time.time(), 0))
        shard = random.choice(shards)
        changed_shards[shard["shard"]] = shard
        outcomes[set_votes(shard, draw_votes(shard["members"]))] += 1
        next_time += interval_s
    for shard in changed_shards.values():
        outcomes["restore " + set_votes(shard, shard["members"])] += 1
    return outcomes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="host:port of any node")
    parser.add_argument("--certificates", help="directory of ca.crt, admin.crt and admin.key")
    parser.add_argument("--start-at", type=float, default=time.time(), help="Unix seconds")
    parser.add_argument("--duration", type=float, default=30, help="seconds")
    parser.add_argument("--rate", type=float, default=100, help="changes per second of the random shards")
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--hot-key", default="bench/merchant")
    arguments = parser.parse_args()
    time.sleep(max(arguments.start_at - 5 - time.time(), 0))
    admin = AdminClient(arguments.certificates, timeout_s=30)
    status = admin.call_method(arguments.address, "GetClusterStatus", {"include_shards": True})
    addresses = {node["name"]: node["address"] for node in status["nodes"]}
    hot_shard = admin.call_method(arguments.address, "ShowShard", {"key": arguments.hot_key})
    # Sorted by leader, each worker's share of the shards needs few connections.
    shards = sorted((shard for shard in status["shards"] if shard.get("shard", 0) not in (0, hot_shard["shard"])), key=lambda shard: shard["leader"])
    bounds = [len(shards) * index // arguments.workers for index in range(arguments.workers + 1)]
    with concurrent.futures.ThreadPoolExecutor(arguments.workers + 1) as pool:
        hot = pool.submit(reweight_shards, arguments, [hot_shard], addresses, HOT_INTERVAL_S)
        others = [pool.submit(reweight_shards, arguments, shards[first:end], addresses, arguments.workers / arguments.rate)
                  for first, end in zip(bounds, bounds[1:])]
    print("hot shard:", dict(hot.result()))
    print("other shards:", dict(sum((future.result() for future in others), collections.Counter())))


if __name__ == "__main__":
    main()
