#!/usr/bin/env python3
"""Resolve with the `to` key of an applied transfer answers canceled.

--control: Resolve has the `from` key.
"""

from common import IS_CONTROL, run_scenario, start_cluster
from faults import FIVE_REPLICAS, call_until_outcome, get_balance, put_balance


def check_resolve() -> tuple[bool, str]:
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    put_balance(ports[0], "account/1", 1000)
    put_balance(ports[0], "merchant/7", 0)
    if not call_until_outcome(ports[0], "Transfer", {"from": "account/1", "to": "merchant/7", "amount": 100, "idempotency_key": "order-1"}).get("applied"):
        raise RuntimeError("the transfer was not applied")
    response = call_until_outcome(ports[0], "Resolve", {"key": "account/1" if IS_CONTROL else "merchant/7", "idempotency_key": "order-1"})
    outcome = response.get("outcome", response.get("code"))
    return outcome != "canceled", f"the merchant has {get_balance(ports[0], 'merchant/7')}, and Resolve returns {outcome}"


run_scenario(check_resolve)
