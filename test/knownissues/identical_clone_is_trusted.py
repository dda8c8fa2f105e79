#!/usr/bin/env python3
"""K128: `recover trust-disks` takes an identical clone of a machine for its reboot. The original then returns, and writes are lost.

Each machine of n1 is a mount and UTS namespace with its own kernel boot ID and runtime directory. Needs root.
--control gives the second machine another hostname and machine ID.
"""

import base64
import concurrent.futures
import os
import shlex
import shutil
import signal
import sys
import time
import uuid

sys.dont_write_bytecode = True
import common  # noqa: E402

KEYS = [f"account/{index}" for index in range(16)]
executor = concurrent.futures.ThreadPoolExecutor(len(KEYS))


def start_on_machine(machine: str, hostname: str):
    prefix = os.path.join(common.WORK_DIRECTORY, machine)
    script = f'mount --bind {prefix}.boot /proc/sys/kernel/random/boot_id && mount --bind {prefix}.id /etc/machine-id && hostname {hostname} && exec "$0" "$@"'
    # Both machines have the same network device, whatever the test host has.
    script = f"mount -t tmpfs none /sys/class/net && mkdir -p /sys/class/net/eth0/device && echo 02:00:00:00:00:01 > /sys/class/net/eth0/address && {script}"
    contents = {".boot": uuid.uuid5(uuid.NAMESPACE_OID, machine), ".id": uuid.uuid5(uuid.NAMESPACE_DNS, hostname).hex,
                ".sh": f'#!/bin/sh\nexec unshare --mount --uts sh -c {shlex.join([script, common.BINARY])} "$@"'}
    for suffix, content in contents.items():
        with open(prefix + suffix, "w") as output:
            output.write(f"{content}\n")
    os.chmod(prefix + ".sh", 0o700)
    return common.start_node("n1", common.BASE_PORT, "--runtime-dir", os.path.join(common.RUNTIME_DIRECTORY, machine), binary=prefix + ".sh")


def put_balances(port: int, balance: int) -> list[str]:
    """Return the keys whose Put was acknowledged."""
    def put_balance(key: str) -> bool:
        request = {"key": key, "balance": balance, "overwrite": True, "request_id": common.create_request_id()}
        return common.wait_until(lambda: common.call_method(port, "Put", request).get("applied"), 15)
    return [key for key, is_applied in zip(KEYS, executor.map(put_balance, KEYS)) if is_applied]


def get_balance(port: int, key: str) -> int | str:
    deadline = time.monotonic() + 15
    while "code" in (response := common.call_method(port, "Get", {"key": key})) and time.monotonic() < deadline:
        time.sleep(0.1)
    return response.get("code") or int(base64.b64decode(response["value"]))


def check_returning_disk() -> tuple[bool, str]:
    ports = [common.BASE_PORT + index for index in range(5)]
    nodes = [start_on_machine("first", "host-a")] + [common.start_node(f"n{index + 1}", ports[index]) for index in range(1, 5)]
    common.wait_for_status(ports, "/healthz")
    common.start_process("init", [common.BINARY, "init", *map(common.format_address, ports), "--endpoints", common.format_address(ports[0]),
                                  "--shards", "8", "--replicas", "5"]).wait()
    common.wait_for_status(ports, "/startupz")
    put_balances(ports[0], 100)
    common.stop_processes([nodes[0], *nodes[3:]])
    data_directory, image_directory = (os.path.join(common.WORK_DIRECTORY, name) for name in ("n1", "image"))
    shutil.copytree(data_directory, image_directory)
    nodes[0] = start_on_machine("second", "host-b" if common.IS_CONTROL else "host-a")
    common.wait_for_status(ports[:1], "/healthz")
    exit_code, output = common.run_cli(ports[:1], "recover", "trust-disks")
    print(output)
    if exit_code != 0 and "--fenced n1" in output:
        return True, "n1 refused the trust"
    keys = put_balances(ports[2], 200)
    if not keys:
        raise RuntimeError("no Put of balance 200 was acknowledged")

    for node in nodes[1:3]:
        node.send_signal(signal.SIGSTOP)
    common.stop_processes(nodes[:1])
    for name in set(os.listdir(data_directory)) - set(os.listdir(image_directory)):
        os.remove(os.path.join(data_directory, name))
    shutil.copytree(image_directory, data_directory, dirs_exist_ok=True)  # keeps the inodes, as a block device does
    start_on_machine("first", "host-a")
    for index in (3, 4):
        common.start_node(f"n{index + 1}", ports[index])
    stale_count = list(executor.map(lambda key: get_balance(ports[3], key), keys)).count(100)
    time.sleep(3)
    for node in nodes[1:3]:
        node.send_signal(signal.SIGCONT)
    time.sleep(3)
    lost_count = list(executor.map(lambda key: get_balance(ports[3], key), keys)).count(100)
    return stale_count + lost_count == 0, f"trust-disks exited with {exit_code}; of {len(keys)} acknowledged writes, {stale_count} read stale and {lost_count} are lost"


common.run_scenario(check_returning_disk)
