#!/usr/bin/env python3
"""K205: n2 and n3 run on second machines while the disk of n5 is stalled. n5 reboots and is trusted, and the first n2 and n3 return alone.

They answer without the writes of the second machines. --control leaves the disk of n5 healthy.
"""

import os
import time

from common import IS_CONTROL, run_scenario, start_cluster, start_node, stop_processes, wait_for_status
from faults import FIVE_REPLICAS, get_balance, get_path, map_concurrently, put_balance, require_cli, start_node_on_machine, wait_for_recovery
from outage_helpers import set_fault
from reboot_helpers import power_off

KEYS = [f"account/{index}" for index in range(16)]


def read_disk_image(directory: str) -> dict[str, bytes]:
    image = {}
    for name in os.listdir(get_path(directory)):
        with open(get_path(directory, name), "rb") as data_file:
            image[name] = data_file.read()
    return image


def restore_in_place(directory: str, image: dict[str, bytes]) -> None:
    """Keep the inodes, as the rollback of a block device does."""
    for name in set(os.listdir(get_path(directory))) - set(image):
        os.remove(get_path(directory, name))
    for name, content in image.items():
        with open(get_path(directory, name), "wb") as data_file:
            data_file.write(content)


def check_return() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=FIVE_REPLICAS)
    for key in KEYS:
        put_balance(ports[0], key, 100)
    wait_for_recovery(ports)
    time.sleep(1)
    if not IS_CONTROL:
        set_fault(ports[4], disk_delay="60s")
    stop_processes(nodes[1:3])
    images = {name: read_disk_image(name) for name in ("n2", "n3")}
    for index in (1, 2):
        nodes[index] = start_node_on_machine(f"n{index + 1}", ports[index], "second")
    map_concurrently(lambda key: put_balance(ports[0], key, 200), KEYS)
    time.sleep(1)

    power_off(ports[4:], nodes[4:])
    stop_processes(nodes[:4])
    start_node("n5", ports[4])
    wait_for_status(ports[4:], "/healthz")
    require_cli(ports[4:], "recover", "trust-disks", "--rebooted")
    for index in (1, 2):
        restore_in_place(f"n{index + 1}", images[f"n{index + 1}"])
        start_node(f"n{index + 1}", ports[index])
    wait_for_status(ports[1:3], "/healthz")
    balances = map_concurrently(lambda key: get_balance(ports[4], key, 20), KEYS)
    return 100 not in balances, f"{balances.count(100)} of {len(KEYS)} reads miss an acknowledged write"


run_scenario(check_return)
