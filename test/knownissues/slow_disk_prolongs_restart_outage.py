#!/usr/bin/env python3
"""After a restart of the other processes, one voter with 3 s flushes stops writes for several times --recovery-timeout (5 s).

Five replicas in three zones, so the slow node keeps its vote. With --control that voter is dead instead of slow.
"""

import concurrent.futures
import time

import common

MAX_OUTAGE_S = 10
PROBE_TIMEOUT_S = 60
PORTS = [common.BASE_PORT + index for index in range(5)]


def start_nodes(node_count: int) -> list:
    nodes = [common.start_node(f"n{index + 1}", PORTS[index], "--zone", f"z{index % 3}") for index in range(node_count)]
    common.wait_for_status(PORTS[:node_count], "/healthz")
    return nodes


def measure_write_outage(key: str) -> float:
    body, start_time = {"key": key, "delta": 1, "create": True, "request_id": common.create_request_id()}, time.monotonic()
    common.wait_until(lambda: common.call_method(PORTS[0], "Add", body, 1).get("applied"), PROBE_TIMEOUT_S)
    return time.monotonic() - start_time


def check_outage() -> tuple[bool, str]:
    nodes = start_nodes(5)
    exit_code, output = common.run_cli(PORTS, "init", *map(common.format_address, PORTS), "--replicas", "5", "--shards", "32")
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
    common.wait_for_status(PORTS, "/readyz")
    if common.IS_CONTROL:
        common.stop_processes(nodes[4:])
    elif common.send_request(PORTS[4], "/wqkv.v1.Admin/SetFault", {"disk_delay": "3s"})[0] != 200:
        raise RuntimeError("SetFault failed on n5")
    time.sleep(8)
    common.stop_processes(nodes[:4])
    start_nodes(4)
    with concurrent.futures.ThreadPoolExecutor(48) as executor:
        outages_s = sorted(executor.map(measure_write_outage, [f"key/{index}" for index in range(48)]))
    return outages_s[-1] <= MAX_OUTAGE_S, f"48 keys took their first write after {outages_s[0]:.1f} to {outages_s[-1]:.1f} s (median {outages_s[24]:.1f}); limit {MAX_OUTAGE_S} s"


common.run_scenario(check_outage)
