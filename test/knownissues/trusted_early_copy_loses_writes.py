#!/usr/bin/env python3
"""The original of an identical clone is powered off, as `trust-disks --rebooted` asks. It must not serve later without the writes of the trusted copy.

n3 is copied while all five nodes run. n4 and n5 die, the original serves for 8 s without clients, and gets SIGTERM. n1 and n2 die.
The copy, n4 and n5 are trusted, and take writes. Then only n1, n2 and the original run. With --control the original gets SIGKILL.
With --fenced the command names n3, which then refuses (K530).
"""

import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time

from cluster_helpers import run_parallel
from common import BASE_PORT, IS_CONTROL, call_method, run_cli, run_scenario, start_node, stop_processes, wait_for_status
from faults import get_path
from outage_helpers import find_marker_path, find_shard_keys, initialize_cluster, simulate_reboot, wait_for_settled_cluster, wait_for_writes

PORTS = [BASE_PORT + index for index in range(5)]


def start_nodes(*indexes: int) -> list[subprocess.Popen]:
    nodes = [start_node(f"n{index + 1}", PORTS[index], "--zone", "z" + "12233"[index]) for index in indexes]
    wait_for_status([PORTS[index] for index in indexes], "/healthz")
    return nodes


def read_values(port: int, keys: list[str]) -> list[str | None]:
    """Return each key's value, or None after an error."""
    return run_parallel(lambda key: call_method(port, "Get", {"key": key}).get("value"), keys)


def load_disk(source_name: str) -> None:
    """Give n3 the contents of source_name. Its files keep their inodes, as in a block-level copy."""
    directory = pathlib.Path(get_path("n3"))
    for path in list(directory.rglob("*")):
        if path.is_file() and not os.path.exists(get_path(source_name, str(path.relative_to(directory)))):
            path.unlink()
    shutil.copytree(get_path(source_name), directory, dirs_exist_ok=True)
    with contextlib.suppress(FileNotFoundError):
        os.remove(directory / "kernel-boot-id")


def check_writes() -> tuple[bool, str]:
    nodes = start_nodes(0, 1, 2, 3, 4)
    initialize_cluster(PORTS, "--shards", "4", "--replicas", "5")
    keys = list(find_shard_keys(PORTS[0], 4).values())
    wait_for_settled_cluster(PORTS[0])
    if not wait_for_writes(PORTS[0], keys, 20)[0]:
        raise RuntimeError("writes fail before the fault")
    time.sleep(1)
    old_values, marker_path = read_values(PORTS[0], keys), find_marker_path(nodes[2])
    nodes[2].send_signal(signal.SIGSTOP)
    shutil.copytree(get_path("n3"), get_path("n3-copy"))
    stop_processes(nodes[3:])
    nodes[2].send_signal(signal.SIGCONT)
    time.sleep(8)
    stop_processes(nodes[2:3], signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    stop_processes(nodes[:2])
    simulate_reboot("n3", marker_path)
    shutil.copytree(get_path("n3"), get_path("n3-original"))

    load_disk("n3-copy")
    nodes = start_nodes(2, 3, 4)
    time.sleep(7)
    fenced_flags = ["--fenced", "n3"] if "--fenced" in sys.argv else []
    print(run_cli(PORTS[2:], "recover", "trust-disks", "--rebooted", *fenced_flags)[1])
    wait_for_writes(PORTS[3], keys, 15)
    new_values, marker_path = read_values(PORTS[3], keys), find_marker_path(nodes[0])
    stop_processes(nodes)
    simulate_reboot("n3", marker_path)

    load_disk("n3-original")
    start_nodes(0, 1, 2)
    time.sleep(10)
    final_values = read_values(PORTS[0], keys)
    stale_count = sum(old is not None and new not in (None, old) and final == old for old, new, final in zip(old_values, new_values, final_values))
    return stale_count == 0, f"{stale_count} of {len(keys)} keys lack an acknowledged write"


run_scenario(check_writes)
