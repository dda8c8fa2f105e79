#!/usr/bin/env python3
"""A transfer that its destination rejects changes the version of `from` permanently, so a later conditional Put is rejected.

docs/guarantees.md says that its one trace is a lower balance until the answer. --control: the source rejects the transfer.
"""

from common import IS_CONTROL, run_scenario, start_cluster
from faults import FIVE_REPLICAS, call_until_outcome, put_balance

KEYS = [f"account/{index}" for index in range(16)]


def check_versions() -> tuple[bool, str]:
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    rejected_count = 0
    for key in KEYS:
        put_balance(ports[0], key, 100)
        version = call_until_outcome(ports[0], "Get", {"key": key})["version"]
        response = call_until_outcome(ports[0], "Transfer", {"from": key, "to": "missing", "amount": 101 if IS_CONTROL else 50, "idempotency_key": "payment"})
        if response.get("reason") != ("below_min_balance" if IS_CONTROL else "destination_not_found"):
            raise RuntimeError(f"Transfer from {key} returned {response}")
        response = call_until_outcome(ports[0], "Put", {"key": key, "balance": 200, "expected_version": version, "idempotency_key": "correction"})
        rejected_count += not response["applied"]
    return rejected_count == 0, f"{rejected_count} of {len(KEYS)} Puts with the version from before a rejected transfer were rejected"


run_scenario(check_versions)
