#!/usr/bin/env python3
"""Chosen amounts and alphanumeric keys collide in XXH3, and get the outcome or the hold of another write.

--control: the amounts and keys do not collide.
"""

import itertools

from common import IS_CONTROL, create_request_id, run_cli, run_scenario, start_cluster
from faults import FIVE_REPLICAS, call_until_outcome, get_balance, get_path, put_balance

# Two Adds to account/1 with `create` and the idempotency key order-1 have one 32-bit fingerprint.
DELTAS = (18526, 32172 if IS_CONTROL else 32171)
# XXH3 sums one product per 16-byte block of a 64-byte key, and the two blocks of each pair have equal products.
BLOCK_PAIRS = (("xmni1r0tMtC3k5iK", "DBnLP7hil3e17L7N"), ("kg7b2OCzO8MNfeRe", "AIxA285zRusBcPla"),
               ("xY9NZCU1ImnKZulC", "dNazOSLEpDn9m4BB"), ("Ne3tMnjwF0vMzRUg", "wHYn8NZl2Ob42gGn"))
KEYS = ["".join(blocks) + ("x" if IS_CONTROL else "") for blocks in itertools.product(*BLOCK_PAIRS)]


def check_collisions() -> tuple[bool, str]:
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    port, failures = ports[0], []

    for delta in DELTAS:
        response = call_until_outcome(port, "Add", {"key": "account/1", "delta": delta, "create": True, "idempotency_key": "order-1"})
    if response.get("applied"):
        failures.append(f"an Add of {DELTAS[1]} under the identity of one of {DELTAS[0]} is answered as applied")

    # These two keys differ only in the last block, so they collide after a request ID too.
    owner, other = KEYS[:2]
    for key, balance in ((owner, 1000), (other, 0), ("merchant/7", 0)):
        put_balance(port, key, balance)
    call_until_outcome(port, "Add", {"key": owner, "delta": 500, "idempotency_key": "salary-1"})
    response = call_until_outcome(port, "Resolve", {"key": other, "idempotency_key": "salary-1"})
    if response.get("outcome") == "applied":
        failures.append(f"Resolve of a write that was never sent returns applied, with the other key's balance of {response['balance']}")
    for key in (owner, other):
        response = call_until_outcome(port, "Add", {"key": key, "delta": 500, "idempotency_key": "salary-2"})
    if "code" in response:
        failures.append(f"a first Add on the second key gets {response['code']}")
    call_until_outcome(port, "Hold", {"from": owner, "to": "merchant/7", "amount": 100, "hold_timeout": "3600s", "idempotency_key": "order-2"})
    if call_until_outcome(port, "Capture", {"from": other, "idempotency_key": "order-2", "capture_all": True}).get("applied"):
        failures.append(f"a Capture on the second key pays the first key's hold of {get_balance(port, 'merchant/7')}")

    deleted, imported = KEYS[-2:]
    for key in (deleted, imported):
        with open(get_path("row.csv"), "w") as source_file:
            source_file.write(f"account,balance\n{key},5\n")
        exit_code = run_cli(ports, "import", get_path("row.csv"), "--expect-rows", "1", "--expect-sum", "5")[0]
        call_until_outcome(port, "Delete", {"key": key, "overwrite": True, "request_id": create_request_id()})
    if exit_code != 0:
        failures.append(f"the import of a new key exits with {exit_code}, because another key was deleted")

    responses = [call_until_outcome(port, "Put", {"key": key, "balance": 1, "overwrite": True, "request_id": create_request_id()}) for key in KEYS[:9]]
    if "code" in responses[-1]:
        failures.append(f"the ninth key gets {responses[-1]['code']}")
    print("\n".join(failures))
    return not failures, f"{len(failures)} of 6 checks fail"


run_scenario(check_collisions)
