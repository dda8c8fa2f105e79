#!/usr/bin/env python3
"""An outage of three of five replicas does not count toward a hold's timeout, although two kept running.

The outage outlasts the timeout, and ends with the restart of all three, while the other two are paused. The Captures are first sent 3 s after
every shard has applied a write. With --control those two keep answering.
"""

import signal
import time

from common import IS_CONTROL, call_method, create_request_id, run_scenario, start_cluster, start_node, wait_for_status

HOLD_COUNT = 96
HOLD_TIMEOUT_S = 20
OUTAGE_S = 22
FAULTY_INDEXES = (2, 3, 4)


def send_until_answered(port: int, method: str, body: dict) -> dict:
    for _ in range(20):
        response = call_method(port, method, body)
        if "code" not in response:
            return response
    raise RuntimeError(f"{method} {body} has no outcome after 20 attempts: {response}")


def check() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "64", "--replicas", "5"))
    port, accounts = ports[0], [f"account/{index}" for index in range(HOLD_COUNT)]
    for key in (*accounts, "merchant"):
        send_until_answered(port, "Put", {"key": key, "balance": 100, "overwrite": True, "idempotency_key": "open"})
    for account in accounts:
        hold = {"from": account, "to": "merchant", "amount": 100, "hold_timeout": f"{HOLD_TIMEOUT_S}s", "idempotency_key": "order"}
        if not send_until_answered(port, "Transfer", hold)["applied"]:
            raise RuntimeError(f"the hold on {account} was rejected")
    last_hold_time = time.monotonic()
    time.sleep(2.5)  # Every timeout has started on the shard's clock by now.

    for index in FAULTY_INDEXES:
        nodes[index].send_signal(signal.SIGKILL)
    time.sleep(OUTAGE_S)
    for node in () if IS_CONTROL else nodes[:2]:
        node.send_signal(signal.SIGSTOP)
    for index in FAULTY_INDEXES:
        start_node(f"n{index + 1}", ports[index])
    port = ports[4]
    wait_for_status(ports[2:], "/healthz")
    for account in accounts:
        send_until_answered(port, "Add", {"key": account, "delta": 0, "request_id": create_request_id()})
    time.sleep(3)

    lateness_s = time.monotonic() - last_hold_time - HOLD_TIMEOUT_S
    outcomes = [send_until_answered(port, "Capture", {"from": account, "idempotency_key": "order"})["reason"] or "applied" for account in accounts]
    return outcomes.count("hold_expired") == HOLD_COUNT, (
        f"{outcomes.count('applied')} of {HOLD_COUNT} holds were captured {lateness_s:.0f} s after their timeout, "
        f"3 s after every shard had applied a write; expected hold_expired for all")


run_scenario(check)
