#!/usr/bin/env python3
"""Copies of the data directories of n1 to n3 start while their originals are paused. After the originals resume, shards stay stopped.

Each copy fences its original as lost state, although the originals have every acknowledged write. --control starts no copy.
"""

import shutil
import signal
import time

from common import IS_CONTROL, run_scenario, start_cluster, start_node
from faults import get_path, signal_processes
from outage_helpers import count_write_outcomes, find_shard_keys, get_name, wait_for_writes

COPY_COUNT = 3
SHARD_COUNT = 32
PAUSE_S = 35
TIMEOUT_S = 20


def check_copies() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", str(SHARD_COUNT), "--replicas", "5"))
    keys, originals = list(find_shard_keys(ports[0], SHARD_COUNT).values()), nodes[:COPY_COUNT]
    if not wait_for_writes(ports[-1], keys, 10)[0]:
        raise RuntimeError("writes fail before any copy starts")
    signal_processes(originals, signal.SIGSTOP)
    copies = []
    for port in [] if IS_CONTROL else ports[:COPY_COUNT]:
        name = get_name(port)
        shutil.copytree(get_path(name), get_path(name + "-copy"))
        copies.append(start_node(name, port + len(ports), directory=name + "-copy"))
    time.sleep(PAUSE_S)
    signal_processes(originals, signal.SIGCONT)
    count_write_outcomes(ports[-1], keys)
    time.sleep(5)
    is_serving, outcomes, elapsed_s = wait_for_writes(ports[-1], keys, TIMEOUT_S)
    original_count, copy_count = (sum(process.poll() is None for process in group) for group in (nodes, copies))
    return is_serving, f"{original_count} originals and {copy_count} copies run; writes to {SHARD_COUNT} shards after {elapsed_s:.0f} s: {dict(outcomes)}"


run_scenario(check_copies)
