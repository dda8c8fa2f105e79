#!/usr/bin/env python3
"""K22: of six replicas, n1 leads shards and reaches only n5 and n6. When those reach their disk limit, n1 keeps its shards and refuses writes.

n2, n3 and n4 have free space, and serve the other shards. But only the limited nodes link n1 to them.
--control leaves n1 linked to n2, so that it hands over. It needs root, for a mount namespace.
"""

import atexit
import os
import subprocess
import time

from cluster_helpers import run_parallel
from common import BASE_PORT, IS_CONTROL, run_scenario, start_node, wait_until
from faults import LIBC, get_path
from outage_helpers import find_shard_keys, get_cluster_status, get_name, get_port, initialize_cluster, set_fault, wait_for_writes

CLONE_NEWNS = 0x20000
UNREACHABLE_NAMES = ["n3", "n4"] if IS_CONTROL else ["n2", "n3", "n4"]
CUT_LINKS = {"n1": UNREACHABLE_NAMES, **{name: ["n1"] for name in UNREACHABLE_NAMES}}
LIMITED_NAMES = ("n5", "n6")
SHARD_COUNT = 32
TIMEOUT_S = 30


def mount_data_directories(names: list[str]) -> None:
    """Give each node a file system that can shrink. A restart with another --min-free-disk would depose n1."""
    if LIBC.unshare(CLONE_NEWNS) != 0:
        raise RuntimeError("unshare(CLONE_NEWNS) failed; this script needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for name in names:
        os.mkdir(get_path(name))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", get_path(name)], check=True)
        atexit.register(subprocess.run, ["umount", "--lazy", get_path(name)])


def check_cut_links() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(6)]
    mount_data_directories([get_name(port) for port in ports])
    for port in ports:
        start_node(get_name(port), port, "--allow-volatile-storage")
    initialize_cluster(ports, "--shards", str(SHARD_COUNT), "--replicas", "6")
    keys, gateway_port = list(find_shard_keys(ports[0], SHARD_COUNT).values()), ports[-1]

    def count_shards_of_n1() -> int:
        return sum(shard.get("leader") == "n1" for shard in get_cluster_status(gateway_port)["shards"] if shard.get("shard"))

    def list_limited_names() -> tuple[str, ...]:
        return tuple(node["name"] for node in get_cluster_status(gateway_port)["nodes"] if node["health"] == "limited")

    run_parallel(lambda name: set_fault(get_port(name), drop_to=CUT_LINKS[name]), CUT_LINKS)
    time.sleep(8)
    if not wait_for_writes(gateway_port, keys, 20)[0] or count_shards_of_n1() == 0:
        raise RuntimeError("before any node is limited, writes fail or n1 leads no data shard")
    for name in LIMITED_NAMES:
        subprocess.run(["mount", "-o", "remount,size=200m", get_path(name)], check=True)
    if not wait_until(lambda: list_limited_names() == LIMITED_NAMES, 10):
        raise RuntimeError(f"the limited nodes are {list_limited_names()}, expected {LIMITED_NAMES}")
    time.sleep(2)
    is_serving, outcomes, elapsed_s = wait_for_writes(gateway_port, keys, TIMEOUT_S)
    return is_serving, f"n1 leads {count_shards_of_n1()} shards; writes through n6, which reaches every node, after {elapsed_s:.0f} s: {dict(outcomes)}"


run_scenario(check_cut_links)
