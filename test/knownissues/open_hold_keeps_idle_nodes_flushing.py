#!/usr/bin/env python3
"""One open hold makes an otherwise idle node renew its base records without end.

Each node has 300 replicas, and --min-log-size is 1 MiB. With --control the hold is voided.
"""

import time

import common

SETTLING_S, OBSERVATION_S, MAX_FLUSH_COUNT = 40, 10, 150


def get_flush_count(port: int) -> int:
    return int(common.send_request(port, "/metrics")[1].split("\nwqkv_flush_duration_seconds_count ")[1].split()[0])


def apply_write(port: int, method: str, request: dict) -> None:
    if not common.wait_until(lambda: common.call_method(port, method, request).get("applied"), 30):
        raise RuntimeError(f"{method} is not applied after 30 s")


def check_flush_count() -> tuple[bool, str]:
    ports, _ = common.start_cluster(5, ("--min-log-size", "1MiB"), ("--replicas", "5", "--shards", "300"))
    for index in range(60):
        apply_write(ports[0], "Put", {"key": f"key{index}", "value": "QUJD" * 10000, "overwrite": True, "request_id": common.create_request_id()})
    apply_write(ports[0], "Add", {"key": "payer", "delta": 100, "create": True, "request_id": common.create_request_id()})
    identity = {"from": "payer", "request_id": common.create_request_id()}
    apply_write(ports[0], "Transfer", {**identity, "to": "merchant", "amount": 1, "hold_timeout": "3600s"})
    if common.IS_CONTROL:
        apply_write(ports[0], "Void", identity)
    time.sleep(SETTLING_S)
    initial_counts = list(map(get_flush_count, ports))
    time.sleep(OBSERVATION_S)
    counts = [get_flush_count(port) - initial_count for port, initial_count in zip(ports, initial_counts)]
    return max(counts) <= MAX_FLUSH_COUNT, f"flushes per node in {OBSERVATION_S} s, {SETTLING_S} s after the last write: {counts}"


common.run_scenario(check_flush_count)
