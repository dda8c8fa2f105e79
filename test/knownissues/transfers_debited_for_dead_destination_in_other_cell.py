#!/usr/bin/env python3
"""Nodes debit transfers to a shard of another cell that has had no quorum for 5 s.

With --control each source first sends a transfer of another account at the start of the outage, so that its link is stalled.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_helpers import call_admin, get_port
from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, run_scenario, start_cluster, stop_processes
from faults import get_balance, put_balance, show_shard

SILENCE_S = 5


def check_debits() -> tuple[bool, str]:
    ports, nodes = start_cluster(16, ["--max-procs", "1"], ["--cell-size", "8", "--shards", "16", "--replicas", "5"])
    cells_by_name = {node["name"]: node["cell"] for node in call_admin(ports[0], "GetClusterStatus", {})["nodes"]}
    killed_names = [member["node"] for member in show_shard(ports, "merchant")["members"][:3]]
    accounts_by_shard: dict[int, list[str]] = {}
    for key in (f"account/{index}" for index in range(60)):
        shard = show_shard(ports, key)
        if cells_by_name[shard["members"][0]["node"]] != cells_by_name[killed_names[0]]:
            accounts_by_shard.setdefault(shard["shard"], []).append(key)
    first_accounts, accounts = zip(*(keys[:2] for keys in accounts_by_shard.values() if len(keys) >= 2))
    port = next(get_port(name) for name, cell in cells_by_name.items() if cell != cells_by_name[killed_names[0]])
    for key in (*first_accounts, *accounts, "merchant"):
        put_balance(port, key, 100)

    def send_transfer(account: str) -> None:
        call_method(port, "Transfer", {"from": account, "to": "merchant", "amount": 100, "request_id": create_request_id()})

    stop_processes([nodes[get_port(name) - BASE_PORT] for name in killed_names])
    with ThreadPoolExecutor(2 * len(accounts)) as executor:
        for account in first_accounts if IS_CONTROL else ():
            executor.submit(send_transfer, account)
        time.sleep(SILENCE_S)
        list(executor.map(send_transfer, accounts))
    debited_count = sum(get_balance(port, account) == 0 for account in accounts)
    return debited_count == 0, f"{debited_count} of {len(accounts)} transfers were debited after {SILENCE_S} s without a quorum; expected no debit"


run_scenario(check_debits)
