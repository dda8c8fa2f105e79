#!/usr/bin/env python3
"""K22: of six replicas, n5 and n6 reach their disk limit. All shards must go on, since n2, n3 and n4 have free space.

The only links are the triangle n1-n5-n6 and the chain n6-n2-n3-n4, so the one leader with capacity is n3, three links from n1.
--control also links n2 to n4. It needs root, for a mount namespace.
"""

import atexit
import os
import subprocess
import time

from cluster_helpers import read_metric, run_parallel
from common import BASE_PORT, IS_CONTROL, run_scenario, start_node, wait_until
from faults import LIBC, get_path
from outage_helpers import find_shard_keys, get_name, get_port, initialize_cluster, set_fault, wait_for_writes

CLONE_NEWNS = 0x20000
NAMES = [f"n{number}" for number in range(1, 7)]
LINKS = [{"n1", "n5"}, {"n1", "n6"}, {"n5", "n6"}, {"n6", "n2"}, {"n2", "n3"}, {"n3", "n4"}] + [{"n2", "n4"}] * IS_CONTROL
CUT_LINKS = {name: [peer for peer in NAMES if peer != name and {name, peer} not in LINKS] for name in NAMES}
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

    def list_limited_names() -> tuple[str, ...]:
        return tuple(get_name(port) for port in ports if read_metric(port, "wqkv_resource_limited"))

    run_parallel(lambda name: set_fault(get_port(name), drop_to=CUT_LINKS[name]), CUT_LINKS)
    time.sleep(8)
    if not wait_for_writes(gateway_port, keys, 20)[0]:
        raise RuntimeError("writes fail before any node is limited")
    for name in LIMITED_NAMES:
        subprocess.run(["mount", "-o", "remount,size=200m", get_path(name)], check=True)
    if not wait_until(lambda: list_limited_names() == LIMITED_NAMES, 10):
        raise RuntimeError(f"the limited nodes are {list_limited_names()}, expected {LIMITED_NAMES}")
    time.sleep(2)
    is_serving, outcomes, elapsed_s = wait_for_writes(gateway_port, keys, TIMEOUT_S)
    return is_serving, f"writes through n6 after {elapsed_s:.0f} s: {dict(outcomes)}"


run_scenario(check_cut_links)
