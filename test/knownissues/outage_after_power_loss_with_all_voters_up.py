#!/usr/bin/env python3
"""All five nodes return from a power loss, and one ordinary fault keeps shards from serving.

By default the link between n1 and n2 is cut. n1 lost power last, so it has the longest logs of the shards that it led.
--stalled-disk: no link is cut, and the disk of n1 is stalled.
--control: the same fault after a process restart of all nodes, which keeps the flush markers.
"""

import concurrent.futures
import os
import signal
import sys

import common

KEYS = [f"account/{index}" for index in range(32)]
RECOVERY_TIMEOUT_S = 35


def add_amount(port: int, key: str, timeout_s: float = 8) -> dict:
    return common.call_method(port, "Add", {"key": key, "delta": 1, "request_id": common.create_request_id()}, timeout_s)


def set_fault(port: int, fault: dict) -> None:
    if not common.wait_until(lambda: common.send_request(port, "/wqkv.v1.Admin/SetFault", fault)[0] == 200, 20):
        raise RuntimeError(f"SetFault {fault} failed on port {port}")


def check_recovery() -> tuple[bool, str]:
    ports, nodes = common.start_cluster(5, (), ("--shards", "10", "--replicas", "5"))
    executor = concurrent.futures.ThreadPoolExecutor(len(KEYS))
    for key in KEYS:
        request = {"key": key, "balance": 0, "request_id": common.create_request_id()}
        if not common.wait_until(lambda: common.call_method(ports[0], "Put", {**request, "overwrite": True}).get("applied"), 20):
            raise RuntimeError(f"Put of {key} was not applied")
    for node in nodes[1:]:
        node.send_signal(signal.SIGSTOP)  # a power loss closes no connection
    list(executor.map(lambda key: add_amount(ports[0], key, 0.2), KEYS))
    common.stop_processes(nodes)

    flags = () if common.IS_CONTROL else ("--runtime-dir", os.path.join(common.RUNTIME_DIRECTORY, "rebooted"))
    faults = [{"disk_delay": "60s"}] if "--stalled-disk" in sys.argv else [{"drop_to": ["n2"]}, {"drop_to": ["n1"]}]
    for index, port in enumerate(ports):
        common.start_node(f"n{index + 1}", port, *flags)
        if index < len(faults):
            set_fault(port, faults[index])
    results = executor.map(lambda key: common.wait_until(lambda: add_amount(ports[2], key).get("applied"), RECOVERY_TIMEOUT_S), KEYS)
    failed_keys = [key for key, is_applied in zip(KEYS, results) if not is_applied]
    if failed_keys:
        print("Get:", common.call_method(ports[2], "Get", {"key": failed_keys[0]}))
        print("Add:", add_amount(ports[2], failed_keys[0]))
        print(common.run_cli(ports[2:], "status")[1])
    return not failed_keys, f"{len(failed_keys)} of {len(KEYS)} keys accepted no write in {RECOVERY_TIMEOUT_S} s with all five nodes running"


common.run_scenario(check_recovery)
