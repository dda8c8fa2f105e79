#!/usr/bin/env python3
"""Behind a firewall that rejects with TCP resets, the small side of a partition passes gRPC health checks.

--control drops the packets instead. It needs root, haproxy, ip, nft and nsenter. VERDICT, DIRECTION and MINORITY_COUNT select other partitions.
"""

import os
import pathlib
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

import grpc  # noqa: E402

from common import BASE_PORT, BINARY, IS_CONTROL, RUNTIME_DIRECTORY, WORK_DIRECTORY, run_scenario, start_process, wait_until  # noqa: E402

VERDICT = os.environ.get("VERDICT", "drop" if IS_CONTROL else "reject with tcp reset")
DIRECTION = os.environ.get("DIRECTION", "")
MINORITY_COUNT = int(os.environ.get("MINORITY_COUNT", "2"))
OPTIONS = [("grpc.enable_http_proxy", 0)]


def create_subnet(number: int) -> list[str]:
    """Create a namespace with the address 10.0.number.2, routed through this one. Return the command that enters it."""
    holder = start_process("namespace", ["unshare", "--net", "sleep", "200"])
    wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    subprocess.run(f"ip link add v{number} type veth peer name eth0 netns {holder.pid} && ip address add 10.0.{number}.1/24 dev v{number} && "
                   f"ip link set v{number} up", shell=True, check=True)
    subprocess.run([*prefix, "sh", "-c", f"ip link set lo up && ip address add 10.0.{number}.2/24 dev eth0 && ip link set eth0 up && "
                    f"ip route add default via 10.0.{number}.1"], check=True)
    return prefix


def is_serving(address: str) -> bool:
    with grpc.insecure_channel(address, OPTIONS) as channel:
        try:
            return channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=2) == b"\x08\x01"
        except grpc.RpcError:
            return False


def is_readable(channel: grpc.Channel, key: str) -> bool:
    try:
        channel.unary_unary("/wqkv.v1.KV/Get")(b"\x0a" + bytes([len(key)]) + key.encode(), timeout=3, wait_for_ready=True)
    except grpc.RpcError:
        return False
    return True


def open_balanced_channels(addresses: list[str]) -> list[grpc.Channel]:
    """Start HAProxy with the example's configuration, and return 14 channels that each have a connection through it."""
    servers = "".join(f"    server n{index + 1} {address}\n" for index, address in enumerate(addresses))
    path = pathlib.Path(WORK_DIRECTORY, "haproxy.cfg")
    path.write_text(re.sub(r"(    server .*\n)+", servers, pathlib.Path("examples/haproxy.cfg").read_text()).replace(":7380", f":{BASE_PORT + 9}"))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    start_process("haproxy", ["haproxy", "-db", "-f", str(path)])
    time.sleep(2)
    channels = [grpc.insecure_channel(f"127.0.0.1:{BASE_PORT + 9}", [*OPTIONS, ("grpc.use_local_subchannel_pool", 1)]) for _ in range(14)]
    if not all(is_readable(channel, "key") for channel in channels):
        raise RuntimeError("reads through HAProxy fail before the partition")
    return channels


def check_partition() -> tuple[bool, str]:
    pathlib.Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    prefixes, addresses = {number: create_subnet(number) for number in (1, 2)}, []
    for index in range(7):
        number = 2 if index < MINORITY_COUNT else 1
        addresses.append(f"10.0.{number}.2:{BASE_PORT + index}")
        start_process(f"n{index + 1}", [*prefixes[number], BINARY, "server", "--name", f"n{index + 1}", "--data-dir", f"{WORK_DIRECTORY}/n{index + 1}",
                                        "--listen", addresses[-1], "--runtime-dir", RUNTIME_DIRECTORY, "--max-procs", "2", "--insecure"])
    time.sleep(1)
    subprocess.run([BINARY, "init", *addresses, "--shards", "8", "--replicas", "7", "--endpoints", addresses[0]], check=True, stdout=subprocess.DEVNULL)
    if not wait_until(lambda: all(map(is_serving, addresses)), 30):
        raise RuntimeError("gRPC health fails before the partition")
    channel = grpc.insecure_channel("ipv4:" + ",".join(addresses), [*OPTIONS, ("grpc.service_config", pathlib.Path("examples/service_config.json").read_text())])
    if not all(is_readable(channel, f"key{index}") for index in range(70)):
        raise RuntimeError("reads fail before the partition")
    balanced_channels = open_balanced_channels(addresses)
    time.sleep(3)
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table ip partition {{\n chain forward {{\n type filter hook forward priority 0\n {DIRECTION} ip protocol tcp {VERDICT}\n }}\n}}\n")
    time.sleep(12)
    serving_count = sum(map(is_serving, addresses[:MINORITY_COUNT]))
    with ThreadPoolExecutor(70) as pool:
        failure_count = 70 - sum(pool.map(lambda index: is_readable(channel, f"key{index}"), range(70)))
        failing_count = sum(pool.map(lambda balanced: not any(is_readable(balanced, "key") for _ in range(3)), balanced_channels))
    return serving_count + failing_count == 0, (
        f"after 12 s, {serving_count} of the {MINORITY_COUNT} nodes of the small side are SERVING; {failure_count} of 70 reads failed on a channel with health checks; "
        f"{failing_count} of {len(balanced_channels)} connections through HAProxy failed 3 reads in a row")


run_scenario(check_partition)
