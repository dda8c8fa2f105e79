#!/usr/bin/env python3
"""A destination with a read quorum but no write quorum (3 of 5 disks stall) still gets one debited transfer from each other source shard.

With --control each source first sends a transfer of another account at the start of the outage, so that its link is stalled.
"""

import base64
import json
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_helpers import set_fault
from common import IS_CONTROL, call_method, create_request_id, run_cli, run_scenario, start_cluster

SILENCE_S = 5


def get_shard(ports: list[int], key: str) -> tuple[int, list[int]]:
    """Return the number of the key's shard and the indexes of its members, with the leader last."""
    shard = json.loads(run_cli(ports, "shard", "show", "--key", key, "--json")[1])
    return shard["shard"], [int(member["node"][1:]) - 1 for member in sorted(shard["members"], key=lambda member: member["node"] == shard["leader"])]


def check_debits() -> tuple[bool, str]:
    ports, _ = start_cluster(9, init_flags=("--shards", "16", "--replicas", "5"))
    stalled_indexes = get_shard(ports, "merchant")[1][:3]
    accounts_by_shard: dict[int, list[str]] = {}
    for key in (f"account/{index}" for index in range(80)):
        number, member_indexes = get_shard(ports, key)
        if len(set(member_indexes) - set(stalled_indexes)) >= 3:
            accounts_by_shard.setdefault(number, []).append(key)
    first_accounts, accounts = zip(*(keys[:2] for keys in accounts_by_shard.values() if len(keys) >= 2))
    port = next(port for index, port in enumerate(ports) if index not in stalled_indexes)
    for key in (*first_accounts, *accounts, "merchant"):
        call_method(port, "Put", {"key": key, "balance": 100, "overwrite": True, "idempotency_key": "open"})

    def send_transfer(account: str) -> str:
        transfer = {"from": account, "to": "merchant", "amount": 100, "request_id": create_request_id()}
        return call_method(port, "Transfer", transfer).get("code", "answered")

    for index in stalled_indexes:
        set_fault(ports[index], disk_delay="60s")
    with ThreadPoolExecutor(2 * len(accounts)) as executor:
        for account in first_accounts if IS_CONTROL else first_accounts[:1]:
            executor.submit(send_transfer, account)
        time.sleep(SILENCE_S)
        codes = list(executor.map(send_transfer, accounts))
    if "answered" in codes:
        raise RuntimeError(f"the destination still has a write quorum; the codes are {codes}")
    debited_count = sum(base64.b64decode(call_method(port, "Get", {"key": account})["value"]) == b"0" for account in accounts)
    return debited_count == 0, (
        f"of {len(accounts)} transfers sent after {SILENCE_S} s of silence, {codes.count('unavailable')} got unavailable, "
        f"{codes.count('unknown')} got unknown and {debited_count} were debited; expected no debit")


run_scenario(check_debits)
