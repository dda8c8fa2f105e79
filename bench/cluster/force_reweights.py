#!/usr/bin/env python3
"""Changes the votes of random shards, and of one key's shard every 100 ms, then restores the initial votes.

Leaders and members may change meanwhile, and nodes may fail. The exit code is 1 if a forced table remains.
"""

import argparse
import collections
import concurrent.futures
import random
import sys
import time

from admin import AdminClient, AdminError

HOT_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 0.5
STATUS_TIMEOUT_S = 30


def draw_votes(members):
    """Gives one random member 0 or 2 votes and the others 1. The vote policy refuses some of these tables."""
    selected = random.choice(members)
    return [{"node": member["node"], "votes": random.choice((0, 2)) if member is selected else 1} for member in members]


def index_votes(members):
    return {member["node"]: member.get("votes", 0) for member in members}


class Worker:
    """Reweights its own share of the shards."""

    def __init__(self, arguments, addresses, shards):
        self.arguments, self.addresses = arguments, addresses
        self.admin = AdminClient(arguments.certificates)
        self.initial_votes = {shard["shard"]: index_votes(shard.get("members", [])) for shard in shards}
        # A shard's last known status. It is absent if it has no leader, or after a call has failed.
        self.statuses = {shard["shard"]: shard for shard in shards if shard.get("leader")}
        self.outcomes = collections.Counter()
        # The shards that may have a forced table, with the last error of their restore.
        self.changed_shards = {}

    def get_status(self, number):
        if number not in self.statuses:
            # Any node forwards the call to the leader. A random one avoids a node that stays down.
            status = self.admin.call_method(random.choice(list(self.addresses.values())), "ShowShard", {"shard": number})
            if status.get("leader") not in self.addresses:
                raise AdminError(f"shard {number} has no known leader")
            self.statuses[number] = status
            self.initial_votes[number] = self.initial_votes[number] or index_votes(status["members"])
        return self.statuses[number]

    def set_votes(self, number, members):
        status = self.statuses.pop(number)
        self.changed_shards.setdefault(number, "no attempt")  # a call that times out may still take effect
        self.admin.call_method(self.addresses[status["leader"]], "Reweight", {"shard": number, "members": members})
        self.statuses[number] = status

    def force_changes(self, interval_s):
        numbers = list(self.initial_votes)
        next_time = self.arguments.start_at + random.uniform(0, interval_s)
        while max(next_time, time.time()) < self.arguments.start_at + self.arguments.duration:
            time.sleep(max(next_time - time.time(), 0))
            number = random.choice(numbers)
            try:
                self.set_votes(number, draw_votes(self.get_status(number)["members"]))
                self.outcomes["committed"] += 1
            except AdminError:
                self.outcomes["refused or timed out"] += 1
            next_time += interval_s

    def restore_shard(self, number):
        """Returns the outcome, or raises AdminError."""
        self.statuses.pop(number, None)
        status, initial = self.get_status(number), self.initial_votes[number]
        current = index_votes(status["members"])
        if status.get("changing"):
            raise AdminError(f"a change of shard {number} is in flight")
        if not status.get("manual"):
            return "left to the planner"
        if current != initial:
            votes = initial if current.keys() == initial.keys() else dict.fromkeys(current, 1)
            self.set_votes(number, [{"node": node, "votes": count} for node, count in votes.items()])
        return "restored"

    def restore_shards(self):
        """Retries, since a node that is briefly down cannot regain its vote."""
        deadline = time.time() + self.arguments.restore_timeout
        while self.changed_shards and time.time() < deadline:
            for number in list(self.changed_shards):
                try:
                    self.outcomes[self.restore_shard(number)] += 1
                    del self.changed_shards[number]
                except AdminError as error:
                    self.changed_shards[number] = error
            if self.changed_shards:
                time.sleep(RETRY_INTERVAL_S)

    def run(self, interval_s):
        self.force_changes(interval_s)
        self.restore_shards()


def fetch_cluster(arguments):
    """Returns the cluster's status and the number of the hot key's shard."""
    admin = AdminClient(arguments.certificates, timeout_s=STATUS_TIMEOUT_S)
    while True:
        try:
            status = admin.call_method(arguments.address, "GetClusterStatus", {"include_shards": True})
            return status, admin.call_method(arguments.address, "ShowShard", {"key": arguments.hot_key})["shard"]
        except AdminError as error:
            if time.time() > arguments.start_at + arguments.duration:
                sys.exit(f"no votes were changed: {error}")
            time.sleep(RETRY_INTERVAL_S)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="host:port of any node")
    parser.add_argument("--certificates", help="directory of ca.crt, admin.crt and admin.key")
    parser.add_argument("--start-at", type=float, default=time.time(), help="Unix seconds")
    parser.add_argument("--duration", type=float, default=30, help="seconds")
    parser.add_argument("--restore-timeout", type=float, default=30, help="seconds")
    parser.add_argument("--rate", type=float, default=100, help="changes per second of the random shards")
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--hot-key", default="bench/merchant")
    arguments = parser.parse_args()
    if arguments.rate <= 0 or arguments.workers <= 0:
        parser.error("--rate and --workers must be positive")
    return arguments


def main():
    arguments = parse_arguments()
    time.sleep(max(arguments.start_at - 5 - time.time(), 0))
    status, hot_number = fetch_cluster(arguments)
    addresses = {node["name"]: node["address"] for node in status["nodes"]}
    # Sorted by leader, each worker's share of the shards needs few connections.
    shards = sorted((shard for shard in status["shards"] if shard.get("shard", 0) not in (0, hot_number)), key=lambda shard: shard.get("leader", ""))
    worker_count = min(arguments.workers, len(shards))
    hot = Worker(arguments, addresses, [status["shards"][hot_number]])
    others = [Worker(arguments, addresses, shards[len(shards) * index // worker_count:len(shards) * (index + 1) // worker_count])
              for index in range(worker_count)]
    with concurrent.futures.ThreadPoolExecutor(worker_count + 1) as pool:
        futures = [pool.submit(hot.run, HOT_INTERVAL_S)] + [pool.submit(worker.run, worker_count / arguments.rate) for worker in others]
    for future in futures:
        future.result()
    print("hot shard:", dict(hot.outcomes))
    print("other shards:", dict(sum((worker.outcomes for worker in others), collections.Counter())))
    remaining = [(number, error) for worker in [hot, *others] for number, error in worker.changed_shards.items()]
    if remaining:
        sys.exit(f"{len(remaining)} tables were not restored, such as that of shard {remaining[0][0]}: {remaining[0][1]}")


if __name__ == "__main__":
    main()
