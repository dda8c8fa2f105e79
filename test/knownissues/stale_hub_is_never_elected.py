#!/usr/bin/env python3
"""Writes complete while W votes are responsive.

n1 is cut off and misses one write per shard. Then the partition changes: the other four nodes reach n1, but not each other.
No node dies or restarts, and n1 reaches all five votes. With --control n1 misses no write.
"""

import time
from typing import Sequence

from cluster_helpers import Writers, add_one, find_shard_keys, get_name, run_parallel, set_fault
from common import IS_CONTROL, run_scenario, start_cluster
from lead_helpers import FIVE_REPLICAS

SHARD_COUNT = 16
TIMEOUT_S = 30


def check_progress() -> tuple[bool, str]:
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    keys, hub, spokes = list(find_shard_keys(ports[0], SHARD_COUNT).values()), ports[0], ports[1:]

    def cut_links(port: int, others: Sequence[int]) -> None:
        set_fault(port, drop_to=[get_name(other) for other in others if other != port])

    if not IS_CONTROL:
        cut_links(hub, spokes)
        run_parallel(lambda port: cut_links(port, [hub]), spokes)
        time.sleep(1)
    if not all(response.get("applied") for response in run_parallel(lambda key: add_one(spokes[0], key), keys)):
        raise RuntimeError("a write fails on the majority side")
    time.sleep(2)
    run_parallel(lambda port: cut_links(port, ports), ports)
    time.sleep(4)
    run_parallel(lambda port: cut_links(port, spokes), spokes)
    set_fault(hub)
    writers = Writers([hub], keys)
    delays = writers.measure_recovery(time.monotonic(), TIMEOUT_S)
    writers.stop()
    stopped = [key for key, delay in delays.items() if delay is None]
    print([writers.failures[key][-1][1]["message"] for key in stopped[:1]])
    return not stopped, f"{len(stopped)} of {SHARD_COUNT} shards acknowledge no write through n1 in {TIMEOUT_S} s; expected 0"


run_scenario(check_progress)
