#!/usr/bin/env python3
"""K225: the resend of a write with an idempotency key must not apply again after idempotency_retention.

The retention is 2 s. With --control the write has first_sent_at.
"""

import time

from common import IS_CONTROL, call_method, run_scenario, start_cluster, wait_until
from faults import FIVE_REPLICAS, call_until_outcome, get_balance


def check_resend() -> tuple[bool, str]:
    ports, _ = start_cluster(5, init_flags=(*FIVE_REPLICAS, "--request-retention", "2s", "--idempotency-retention", "2s"))
    deposit = {"key": "account/1", "delta": 100, "create": True, "idempotency_key": "order/1"}
    if IS_CONTROL:
        deposit["first_sent_at"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    first = call_until_outcome(ports[0], "Add", deposit)
    if not first.get("applied"):
        raise RuntimeError(f"the first Add returns {first}")
    if not wait_until(lambda: call_method(ports[0], "Add", deposit) != first, 30):
        raise RuntimeError("the idempotency key is still stored after 30 s")
    balance = get_balance(ports[0], "account/1")
    return balance == 100, f"the balance after the resend is {balance}, expected 100"


run_scenario(check_resend)
