#!/usr/bin/env python3
"""After 8 of 15 nodes fall silent and die, a grpcio channel with examples/service_config.json passes no call to the shards that serve.

--control kills them without the silence, so that they close their connections.
"""

import pathlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import grpc

from common import IS_CONTROL, format_address, run_scenario, send_request, start_cluster, stop_processes, wait_until
from faults import signal_processes

KEYS = [f"account/{index}" for index in range(64)]


def is_readable(channel: grpc.Channel, key: str) -> bool:
    try:
        channel.unary_unary("/wqkv.v1.KV/Get")(b"\x0a" + bytes([len(key)]) + key.encode(), timeout=3, wait_for_ready=True)
    except grpc.RpcError:
        return False
    return True


def check_channel() -> tuple[bool, str]:
    ports, nodes = start_cluster(15, init_flags=("--shards", "32", "--cell-size", "15"))
    options = [("grpc.service_config", pathlib.Path("examples/service_config.json").read_text()), ("grpc.enable_http_proxy", 0)]
    channel = grpc.insecure_channel("ipv4:" + ",".join(map(format_address, ports)), options)
    if not wait_until(lambda: all(is_readable(channel, key) for key in KEYS), 20):
        raise RuntimeError("reads fail before the kills")
    if not IS_CONTROL:
        signal_processes(nodes[7:], signal.SIGSTOP)
        time.sleep(6)
    stop_processes(nodes[7:])
    time.sleep(15)
    with ThreadPoolExecutor(len(KEYS)) as pool:
        statuses = pool.map(lambda key: send_request(ports[0], "/wqkv.v1.KV/Get", {"key": key}, 3)[0], KEYS)
        keys = [key for key, status in zip(KEYS, statuses) if status == 200]
        read_count = sum(pool.map(lambda key: is_readable(channel, key), keys))
    if not keys:
        raise RuntimeError("no shard has kept a quorum")
    return read_count > len(keys) / 2, f"{len(keys)} keys are readable at n1, and {read_count} of them through the channel"


run_scenario(check_channel)
