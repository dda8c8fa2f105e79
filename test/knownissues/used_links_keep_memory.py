#!/usr/bin/env python3
"""Settled transfers leave no state per pair of shards.

Two phases send equally many transfers, so their outcomes take equal space. The first uses one pair of keys, and the
second a new pair for each transfer. With --control the second also uses one pair.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, run_scenario, send_request, start_cluster, wait_until

ACCOUNT_COUNT, MAX_EXCESS_BYTES_PER_TRANSFER = 64, 30


def send_write(method: str, body: dict) -> None:
    request = body | {"request_id": create_request_id()}
    if not wait_until(lambda: call_method(BASE_PORT, method, request).get("applied"), 20):
        raise RuntimeError(f"{method} {body} is not applied after 20 s")


def get_state_bytes() -> int:
    return int(sum(float(line.split()[1]) for line in send_request(BASE_PORT, "/metrics")[1].splitlines() if line.startswith("wqkv_state_bytes")))


def measure_growth(pairs: list[tuple[int, int]]) -> int:
    initial_bytes = get_state_bytes()
    with ThreadPoolExecutor(48) as executor:
        list(executor.map(lambda pair: send_write("Transfer", {"from": f"account/{pair[0]}", "to": f"account/{pair[1]}", "amount": 1}), pairs))
    time.sleep(6)
    return get_state_bytes() - initial_bytes


def check_state_growth() -> tuple[bool, str]:
    start_cluster(5, init_flags=("--shards", "256", "--replicas", "5"))
    for index in range(ACCOUNT_COUNT):
        send_write("Put", {"key": f"account/{index}", "balance": 100_000, "overwrite": True})
    pairs = [(source, target) for source in range(ACCOUNT_COUNT) for target in range(ACCOUNT_COUNT) if source != target]
    baseline_bytes = measure_growth(pairs[:1] * len(pairs))
    grown_bytes = measure_growth(pairs[:1] * len(pairs) if IS_CONTROL else pairs)
    return grown_bytes - baseline_bytes <= MAX_EXCESS_BYTES_PER_TRANSFER * len(pairs), (
        f"{len(pairs)} transfers added {baseline_bytes} state bytes in the first phase and {grown_bytes} in the second")


run_scenario(check_state_growth)
