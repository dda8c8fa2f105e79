#!/usr/bin/env python3
"""K127: n1 crashes and reboots while every write to the disk of n4 fails, and n5 dies. Three voters can flush, but no shard takes a write.

With --control the disk of n4 is only stalled.
"""

import concurrent.futures
import os
import resource
import sys

sys.dont_write_bytecode = True
import common  # noqa: E402
import outage_helpers  # noqa: E402

KEYS = [f"account/{index}" for index in range(32)]
TIMEOUT_S = 20


def count_writable_keys(port: int) -> int:
    def write_key(key: str) -> bool:
        request = {"key": key, "delta": 1, "create": True, "request_id": common.create_request_id()}
        return common.wait_until(lambda: common.call_method(port, "Add", request, timeout_s=2).get("applied"), TIMEOUT_S)

    with concurrent.futures.ThreadPoolExecutor(len(KEYS)) as executor:
        return sum(executor.map(write_key, KEYS))


def check_recovery() -> tuple[bool, str]:
    ports, nodes = common.start_cluster(5, (), ("--shards", "8", "--replicas", "5"))
    if count_writable_keys(ports[1]) != len(KEYS):
        raise RuntimeError("a write failed before the fault")
    common.wait_for_status(ports, "/startupz")
    marker_path = outage_helpers.find_marker_path(nodes[0])
    if common.IS_CONTROL:
        outage_helpers.set_fault(ports[3], disk_delay="60s")
    else:
        resource.prlimit(nodes[3].pid, resource.RLIMIT_FSIZE, (0, 0))
    common.stop_processes([nodes[0], nodes[4]])
    os.remove(marker_path)
    common.start_node("n1", ports[0])
    common.wait_for_status(ports[:1], "/healthz")
    writable_count = count_writable_keys(ports[1])
    return writable_count == len(KEYS), f"{writable_count} of {len(KEYS)} keys took a write within {TIMEOUT_S} s of the restart"


common.run_scenario(check_recovery)
