#!/usr/bin/env python3
"""The disk of n1 runs on a second machine, acknowledges writes, and returns to the first machine as it left it.

n1 moves beside two dead nodes, so the operator runs `recover trust-disks`. All disks are current at that time.
--control: the disk returns to the first machine without a rollback.
"""

import base64
import concurrent.futures
import os
import shutil
import signal
import time

import common

KEYS = [f"account/{index}" for index in range(16)]


def map_keys(function) -> list:
    with concurrent.futures.ThreadPoolExecutor(len(KEYS)) as executor:
        return list(executor.map(function, KEYS))


def put_balance(port: int, key: str, balance: int) -> None:
    request = {"key": key, "balance": balance, "overwrite": True, "request_id": common.create_request_id()}
    if not common.wait_until(lambda: common.call_method(port, "Put", request).get("applied"), 30):
        raise RuntimeError(f"Put of {key} was not applied")


def get_balance(port: int, key: str) -> int | str:
    deadline = time.monotonic() + 15
    while "code" in (response := common.call_method(port, "Get", {"key": key})) and time.monotonic() < deadline:
        time.sleep(0.1)
    return response.get("code") or int(base64.b64decode(response["value"]))


def check_returning_disk() -> tuple[bool, str]:
    ports, nodes = common.start_cluster(5, (), ("--shards", "8", "--replicas", "5"))
    data_directory, image_directory = (os.path.join(common.WORK_DIRECTORY, name) for name in ("n1", "image"))
    map_keys(lambda key: put_balance(ports[0], key, 100))
    common.wait_for_status(ports, "/startupz")
    common.stop_processes([nodes[0], *nodes[3:]])
    shutil.copytree(data_directory, image_directory)
    nodes[0] = common.start_node("n1", ports[0], "--runtime-dir", os.path.join(common.RUNTIME_DIRECTORY, "second"))
    common.wait_for_status(ports[:1], "/healthz")
    print(common.run_cli(ports[:3], "recover", "trust-disks")[1])
    map_keys(lambda key: put_balance(ports[2], key, 200))

    for node in nodes[1:3]:
        node.send_signal(signal.SIGSTOP)
    common.stop_processes(nodes[:1])
    if not common.IS_CONTROL:
        for name in set(os.listdir(data_directory)) - set(os.listdir(image_directory)):
            os.remove(os.path.join(data_directory, name))
        shutil.copytree(image_directory, data_directory, dirs_exist_ok=True)  # keeps the inodes, as a block device does
    for index in (0, 3, 4):
        common.start_node(f"n{index + 1}", ports[index])
    balances_during = map_keys(lambda key: get_balance(ports[3], key))
    time.sleep(3)
    for node in nodes[1:3]:
        node.send_signal(signal.SIGCONT)
    time.sleep(3)
    balances_after = map_keys(lambda key: get_balance(ports[3], key))
    print("while n2 and n3 are paused:", balances_during, "\nafter they resume:", balances_after)
    stale_count, lost_count = balances_during.count(100), balances_after.count(100)
    if stale_count + lost_count == 0 and balances_after.count(200) != len(KEYS):
        raise RuntimeError("the cluster did not recover")
    return stale_count + lost_count == 0, f"of {len(KEYS)} writes acknowledged, {stale_count} read stale and {lost_count} are lost"


common.run_scenario(check_returning_disk)
