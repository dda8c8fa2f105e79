#!/usr/bin/env python3
"""If three nodes turn 800 ms slow toward the others but not toward each other, writes wait for about two delays.

Trigger: nine nodes in three zones. The frames of n1 to n3 to the other six are late, as behind a congested uplink.
Expected: writes wait about one delay. Actual: about 1.5 s in each shard that those three lead.

--control also delays their frames to each other. --max-delays N sets the limit of the longest write.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from common import BASE_PORT, IS_CONTROL, run_scenario, start_node
from cluster_helpers import run_parallel
from outage_helpers import (
    add_to_key, find_shard_keys, get_cluster_status, get_name, get_option, get_votes, initialize_cluster, set_fault, wait_for_settled_cluster, wait_for_writes,
)

DELAY_S = 0.8
SHARD_COUNT = 12
WRITE_INTERVAL_S = 0.1


def time_write(port: int, key: str) -> tuple[float, float]:
    """Return the monotonic start and end times of one Add."""
    start_time = time.monotonic()
    add_to_key(port, key)
    return start_time, time.monotonic()


def check_onset() -> tuple[bool, str]:
    zones = "abcabcabc"
    ports = [BASE_PORT + index for index in range(len(zones))]
    for port, zone in zip(ports, zones):
        start_node(get_name(port), port, "--zone", zone)
    initialize_cluster(ports, "--shards", str(SHARD_COUNT))
    shard_keys = find_shard_keys(ports[0], SHARD_COUNT)
    wait_for_settled_cluster(ports[0])
    wait_for_writes(ports[-1], list(shard_keys.values()), 20)
    time.sleep(3)
    slow_ports = ports[:3]
    slow_nodes = set(map(get_name, slow_ports))
    keys = [shard_keys[shard["shard"]] for shard in get_cluster_status(ports[0])["shards"]
            if shard.get("shard") and shard["leader"] in slow_nodes and len(slow_nodes & set(get_votes(shard))) == 3]
    if len(keys) < 3:
        raise RuntimeError(f"{len(keys)} shards have a slow leader and three slow members, expected at least 3")
    futures = {key: [] for key in keys}
    with ThreadPoolExecutor(256) as executor:
        onset_time = time.monotonic()
        executor.submit(run_parallel, lambda port: set_fault(port, network_delay=f"{DELAY_S}s", exempt_peers=[] if IS_CONTROL else list(slow_nodes)), slow_ports)
        while time.monotonic() - onset_time < 7:
            time.sleep(WRITE_INTERVAL_S)
            for key in keys:
                futures[key].append(executor.submit(time_write, ports[-1], key))
    intervals = [[future.result() for future in key_futures] for key_futures in futures.values()]
    longest_s = statistics.median(max(end - start for start, end in writes) for writes in intervals)
    slow_period_s = statistics.median(max([end - onset_time for start, end in writes if end - start > DELAY_S / 2], default=0) for writes in intervals)
    is_fast = longest_s < float(get_option("--max-delays", "1.75")) * DELAY_S
    return is_fast, f"median of {len(keys)} shards with a slow leader: the longest write took {longest_s:.2f} s, and writes were slow for {slow_period_s:.2f} s"


run_scenario(check_onset)
