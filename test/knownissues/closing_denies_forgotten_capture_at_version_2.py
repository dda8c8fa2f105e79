#!/usr/bin/env python3
"""At protocol version 2, the repeat of a Capture that paid is rejected as hold_not_found after the retention. --control has the newest version."""

from common import IS_CONTROL, run_scenario, start_cluster, wait_until
from faults import FIVE_REPLICAS, call_until_outcome, get_balance, put_balance


def check_closing() -> tuple[bool, str]:
    ports, _ = start_cluster(5, server_flags=() if IS_CONTROL else ("--max-protocol-version", "2"),
                             init_flags=(*FIVE_REPLICAS, "--idempotency-retention", "4s", "--request-retention", "4s"))
    port, closing = ports[0], {"from": "account/1", "idempotency_key": "order-1"}
    put_balance(port, "account/1", 1000)
    put_balance(port, "merchant/7", 0)
    hold = {**closing, "to": "merchant/7", "amount": 100, "hold_timeout": "3600s"}
    if not call_until_outcome(port, "Transfer", hold).get("applied") or not call_until_outcome(port, "Capture", closing).get("applied"):
        raise RuntimeError("the hold or its Capture was not applied")
    if not wait_until(lambda: not call_until_outcome(port, "Capture", closing).get("applied"), 60):
        raise RuntimeError("the Capture is not forgotten after 60 s")
    response = call_until_outcome(port, "Capture", closing)
    answer = response.get("code") or response["reason"]
    return answer == "failed_precondition", f"the merchant has {get_balance(port, 'merchant/7')}, and the repeat returns {answer}"


run_scenario(check_closing)
