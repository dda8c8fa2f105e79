"""Fault injection, shard status and background load."""

import json
from concurrent.futures import ThreadPoolExecutor

from common import BASE_PORT, call_method, create_request_id, format_address, run_cli, send_request, wait_for_status


def get_name(port: int) -> str:
    return f"n{port - BASE_PORT + 1}"


def get_port(name: str) -> int:
    return BASE_PORT + int(name[1:]) - 1


def call_admin(port: int, method: str, body: dict, timeout_s: float = 5) -> dict:
    status, text = send_request(port, f"/wqkv.v1.Admin/{method}", body, timeout_s)
    if status != 200:
        raise RuntimeError(f"{method} on {get_name(port)} returned {status}: {text}")
    return json.loads(text)


def set_fault(port: int, **fault) -> None:
    """Replace the faults of a node, as `wqkv fault` does. No keyword clears them."""
    call_admin(port, "SetFault", fault)


def run_parallel(function, arguments) -> list:
    arguments = list(arguments)
    with ThreadPoolExecutor(max(len(arguments), 1)) as executor:
        return list(executor.map(function, arguments))


def list_replicas(port: int) -> dict[int, dict]:
    return {int(replica["shard"]): replica for replica in call_admin(port, "GetNodeStatus", {})["shards"]}


def find_shard_keys(port: int, shard_count: int) -> dict[int, str]:
    """Return one key of each data shard."""
    keys: dict[int, str] = {}
    for index in range(100 * shard_count):
        keys.setdefault(int(call_admin(port, "ShowShard", {"key": f"key{index}"}, 10)["shard"]), f"key{index}")
        if len(keys) == shard_count:
            return dict(sorted(keys.items()))
    raise RuntimeError(f"found keys for {len(keys)} of {shard_count} shards")


def add_one(port: int, key: str) -> dict:
    return call_method(port, "Add", {"key": key, "delta": 1, "create": True, "request_id": create_request_id()})


def initialize_cluster(ports: list[int], *flags: str) -> None:
    wait_for_status(ports, "/healthz")
    exit_code, output = run_cli(ports, "init", *map(format_address, ports), *flags, timeout_s=90)
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
