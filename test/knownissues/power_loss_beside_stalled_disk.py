#!/usr/bin/env python3
"""All five nodes return from a power loss, the disk of n1 is stalled, and shards accept no write.

By default the link between n2 and n3 is cut too; n4 and n5 reach all voters.
--version-3: no link is cut, and the cluster has protocol version 3.
--control: no disk is stalled.
"""

import concurrent.futures
import os
import signal
import sys
import time

import common

KEYS = [f"account/{index}" for index in range(32)]
RECOVERY_TIMEOUT_S = 35
FLAGS = ("--max-protocol-version", "3") if "--version-3" in sys.argv else ()


def add_amount(port: int, key: str, timeout_s: float = 3) -> dict:
    return common.call_method(port, "Add", {"key": key, "delta": 1, "create": True, "request_id": common.create_request_id()}, timeout_s)


def check_recovery() -> tuple[bool, str]:
    ports, nodes = common.start_cluster(5, FLAGS, ("--shards", "10", "--replicas", "5"))
    executor = concurrent.futures.ThreadPoolExecutor(len(KEYS))
    list(executor.map(lambda key: add_amount(ports[0], key), KEYS))
    time.sleep(2)
    for node in nodes[1:]:
        node.send_signal(signal.SIGSTOP)  # a power loss closes no connection
    list(executor.map(lambda key: add_amount(ports[0], key, 0.2), KEYS))
    common.stop_processes(nodes)

    faults = [{} if common.IS_CONTROL else {"disk_delay": "60s"}] + ([] if FLAGS else [{"drop_to": ["n3"]}, {"drop_to": ["n2"]}])
    for index, port in enumerate(ports):
        common.start_node(f"n{index + 1}", port, *FLAGS, "--runtime-dir", os.path.join(common.RUNTIME_DIRECTORY, "rebooted"))
        if index < len(faults) and not common.wait_until(lambda: common.send_request(port, "/wqkv.v1.Admin/SetFault", faults[index])[0] == 200, 20):
            raise RuntimeError(f"SetFault failed on port {port}")
    results = executor.map(lambda key: common.wait_until(lambda: add_amount(ports[4], key).get("applied"), RECOVERY_TIMEOUT_S), KEYS)
    failed_count = list(results).count(False)
    if failed_count:
        print(common.run_cli(ports[3:], "status", "--shards")[1])
    return failed_count == 0, f"{failed_count} of {len(KEYS)} keys accepted no write in {RECOVERY_TIMEOUT_S} s with all five nodes running"


common.run_scenario(check_recovery)
