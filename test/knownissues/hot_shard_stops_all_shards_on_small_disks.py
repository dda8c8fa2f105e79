#!/usr/bin/env python3
"""One hot shard on small disks makes the nodes refuse the writes of all other shards.

Trigger: five nodes have disks of 160 MiB, and one account of 16 shards gets keyed deposits in a closed loop until its shard is stopped.
Expected: "An oversized shard refuses new data first, so that the others go on".
Actual: in some runs on busy CPUs, writes to the other shards get resource_exhausted too, for about a second.
Control: the disks have 4 GiB.
The script mounts tmpfs file systems, so it needs root.
"""

import atexit
import collections
import os
import subprocess
import time

from cluster_helpers import add_one, call_admin, find_shard_keys, get_name
from common import BASE_PORT, BINARY, IS_CONTROL, format_address, processes, run_cli, run_scenario, start_cluster, start_process, stop_processes, wait_until
from faults import get_path

DISK_MIB = 4096 if IS_CONTROL else 160
SERVER_FLAGS = ("--allow-volatile-storage", "--min-free-disk", "16MiB", "--min-log-size", "8MiB", "--memory-limit", "512MiB")
HOT_KEY = "bench/merchant"
mount_points: list[str] = []


def unmount_disks() -> None:
    stop_processes(processes)
    for path in mount_points:
        subprocess.run(["umount", path], check=True)


def check_other_shards() -> tuple[bool, str]:
    atexit.register(unmount_disks)
    for index in range(5):
        path = get_path(get_name(BASE_PORT + index))
        os.mkdir(path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m,mode=700", "tmpfs", path], check=True)
        mount_points.append(path)
    ports, _ = start_cluster(5, SERVER_FLAGS, ("--shards", "16", "--replicas", "5"))
    hot_shard = int(call_admin(ports[0], "ShowShard", {"key": HOT_KEY})["shard"])
    other_keys = [key for shard, key in find_shard_keys(ports[0], 16).items() if shard != hot_shard]
    load = start_process("bench", [BINARY, "bench", "--workload", "merchant", "--hot-rate", "0", "--rate", "1", "--keys", "16", "--history-keys", "0",
                                   "--idempotency-keys", "--duration", "45s" if IS_CONTROL else "150s", "--timeout", "2s", "--endpoints", format_address(ports[0])])
    counts: collections.Counter[str] = collections.Counter()
    refusal_times: list[float] = []
    message = ""
    stopped_at = None
    while load.poll() is None and (stopped_at is None or time.monotonic() < stopped_at + 10):
        if stopped_at is None and "disk" in add_one(ports[0], HOT_KEY).get("message", ""):
            stopped_at = time.monotonic()
        response = add_one(ports[0], other_keys[counts.total() % 15])
        counts[response.get("code", "applied")] += 1
        if response.get("code") == "resource_exhausted" and "disk" in response["message"]:
            refusal_times.append(time.monotonic())
            message = response["message"]
        time.sleep(0.05)
    if stopped_at is None and not IS_CONTROL:
        raise RuntimeError("the load has not filled the disks")
    stop_processes([load])
    has_resumed = wait_until(lambda: add_one(ports[0], other_keys[0]).get("applied"), 30)
    print(run_cli(ports, "status")[1], f"the other shards take writes within 30 s after the load: {has_resumed}", sep="\n", flush=True)
    duration_s = refusal_times[-1] - refusal_times[0] if refusal_times else 0
    return not refusal_times, f"writes to the other shards returned {dict(counts)}; refusals for disk space lasted {duration_s:.1f} s: {message}"


run_scenario(check_other_shards)
