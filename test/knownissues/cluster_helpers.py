"""Fault injection, shard status and background load."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from common import BASE_PORT, call_method, create_request_id, format_address, run_cli, send_request, wait_for_status, wait_until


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


class Writers:
    """One thread per key that adds 1 through the given ports in turn, until stop or for at most max_duration_s."""

    def __init__(self, ports: list[int], keys: list[str], interval_s: float = 0.05, max_duration_s: float = 600):
        self.ports, self.interval_s, self.deadline = list(ports), interval_s, time.monotonic() + max_duration_s
        self.acknowledged_at: dict[str, list[float]] = {key: [] for key in keys}
        self.failures: dict[str, list[tuple[float, dict]]] = {key: [] for key in keys}
        for index, key in enumerate(keys):
            threading.Thread(target=self.write_key, args=(key, index), daemon=True).start()

    def write_key(self, key: str, count: int) -> None:
        while time.monotonic() < self.deadline:
            count, ports = count + 1, self.ports
            response = add_one(ports[count % len(ports)], key)
            if response.get("applied"):
                self.acknowledged_at[key].append(time.monotonic())
            else:
                self.failures[key].append((time.monotonic(), response))
            time.sleep(self.interval_s)

    def measure_recovery(self, since: float, timeout_s: float) -> dict[str, float | None]:
        """Return, per key, the seconds from since to its second acknowledgement after since, or None after timeout_s."""
        def get_delay(key: str) -> float | None:
            later = [at for at in self.acknowledged_at[key][-2000:] if at > since]
            return round(later[1] - since, 1) if len(later) > 1 else None
        wait_until(lambda: all(get_delay(key) is not None for key in self.acknowledged_at), since + timeout_s - time.monotonic())
        return {key: get_delay(key) for key in self.acknowledged_at}

    def stop(self) -> None:
        self.deadline = 0


def initialize_cluster(ports: list[int], *flags: str) -> None:
    wait_for_status(ports, "/healthz")
    exit_code, output = run_cli(ports, "init", *map(format_address, ports), *flags, timeout_s=90)
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
