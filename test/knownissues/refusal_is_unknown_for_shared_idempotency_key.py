#!/usr/bin/env python3
"""After one `unknown`, a node reports every refusal with that idempotency key as `unknown`, on any account.

The identity's scope is the account, and the refused transfer is the first attempt of its write.
With --control the two accounts use different idempotency keys.
"""

import json

from common import IS_CONTROL, call_method, create_request_id, run_cli, run_scenario, start_cluster, stop_processes


def get_shard(ports: list[int], key: str) -> tuple[int, list[int]]:
    """Return the number of the key's shard and the indexes of its members."""
    shard = json.loads(run_cli(ports, "shard", "show", "--key", key, "--json")[1])
    return shard["shard"], [int(member["node"][1:]) - 1 for member in shard["members"]]


def check() -> tuple[bool, str]:
    ports, nodes = start_cluster(7, init_flags=("--shards", "16", "--replicas", "5"))
    killed_indexes = get_shard(ports, "merchant")[1][:3]
    accounts_by_shard: dict[int, list[str]] = {}
    for key in (f"account/{index}" for index in range(40)):
        number, member_indexes = get_shard(ports, key)
        if len(set(member_indexes) - set(killed_indexes)) >= 3:
            accounts_by_shard.setdefault(number, []).append(key)
    first_account, second_account, *_ = max(accounts_by_shard.values(), key=len)
    port = next(port for index, port in enumerate(ports) if index not in killed_indexes)
    for key in (first_account, second_account, "merchant"):
        call_method(port, "Put", {"key": key, "balance": 100, "overwrite": True, "request_id": create_request_id()})

    stop_processes([nodes[index] for index in killed_indexes])
    transfer = {"to": "merchant", "amount": 10, "idempotency_key": "fee/2027-01"}
    if call_method(port, "Transfer", transfer | {"from": first_account}).get("code") != "unknown":
        raise RuntimeError("the first transfer did not end as unknown")
    response = call_method(port, "Transfer", transfer | {"from": second_account} | ({"idempotency_key": "fee/other"} if IS_CONTROL else {}))
    return response.get("code") == "unavailable", (
        f"another account's first attempt got {response.get('code')}, attempt_effect {response['details'][0]['debug']['metadata']['attempt_effect']} "
        f"({response['message']}); expected unavailable")


run_scenario(check)
