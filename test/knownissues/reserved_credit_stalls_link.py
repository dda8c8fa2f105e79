#!/usr/bin/env python3
"""A credit that only a reservation refuses stalls the link between two shards that both serve.

A payment reserves the whole max_balance of an account, and its coordinating shard loses its quorum. A plain key of another shard
then pays that account, and afterward an unrelated key in the account's shard. --control omits the transfer to the account.
"""

import itertools
import os
import signal
import time

from cluster_helpers import call_admin, find_shard_keys, get_port
from common import IS_CONTROL, call_method, create_request_id, run_scenario, start_cluster, wait_until

NODE_COUNT, SHARD_COUNT, MAX_BALANCE = 9, 16, 10
TIMEOUT_S = 15


def send_write(port: int, method: str, body: dict) -> dict:
    """Resend one write until it is applied or TIMEOUT_S has passed, and return the last response."""
    request, response = body | {"request_id": create_request_id()}, {}

    def is_applied() -> bool:
        nonlocal response
        response = call_method(port, method, request)
        return bool(response.get("applied"))

    wait_until(is_applied, TIMEOUT_S)
    return response


def require_write(port: int, method: str, body: dict) -> None:
    response = send_write(port, method, body)
    if not response.get("applied"):
        raise RuntimeError(f"{method} {body} returned {response}, expected applied")


def choose_shards(tables: dict[int, dict]) -> tuple[int, int, int, set[str]]:
    """Return (coordinator, source, destination, paused_names). Those nodes lead none of the three, and are a majority only of the first."""
    members = {shard: {member["node"] for member in table["members"]} for shard, table in tables.items()}
    for shards in itertools.permutations(tables, 3):
        followers = members[shards[0]] - {tables[shard].get("leader") for shard in shards}
        for paused_names in map(set, itertools.combinations(sorted(followers), 3)):
            if all(len(members[shard] & paused_names) <= 1 for shard in shards[1:]):
                return *shards, paused_names
    raise RuntimeError(f"no three shards have suitable members: {members}")


def find_key(port: int, shard: int, prefix: str) -> str:
    keys = (f"{prefix}/{index}" for index in itertools.count())
    return next(key for key in keys if int(call_admin(port, "ShowShard", {"key": key})["shard"]) == shard)


def check_link() -> tuple[bool, str]:
    ports, nodes = start_cluster(NODE_COUNT, init_flags=("--shards", str(SHARD_COUNT), "--replicas", "5"))
    port = ports[0]
    call_admin(port, "SetSettings", {"values": {"default_asset": "USD"}}, TIMEOUT_S)
    shard_keys = find_shard_keys(port, SHARD_COUNT)
    tables = {shard: call_admin(port, "ShowShard", {"shard": shard}) for shard in shard_keys}
    coordinator, source, destination, paused_names = choose_shards(tables)
    account_payer, plain_payer, unrelated_payee = shard_keys[coordinator], shard_keys[source], shard_keys[destination]
    limited_payee = find_key(port, destination, "limited")
    require_write(port, "CreateAccount", {"key": account_payer, "asset": "USD", "rules": {"min_balance": -MAX_BALANCE}})
    require_write(port, "CreateAccount", {"key": limited_payee, "asset": "USD", "rules": {"max_balance": MAX_BALANCE}})
    for key in (plain_payer, unrelated_payee):
        require_write(port, "Put", {"key": key, "balance": 100, "overwrite": True})
    unrelated_transfer = {"from": plain_payer, "to": unrelated_payee, "amount": 1}
    require_write(port, "Transfer", unrelated_transfer)

    # The leader sends its Prepare before it notices the pause, and can then commit no decision.
    port = get_port(call_admin(port, "ShowShard", {"shard": coordinator})["leader"])
    for name in paused_names:
        os.kill(nodes[ports.index(get_port(name))].pid, signal.SIGSTOP)
    call_method(port, "Transfer", {"from": account_payer, "to": limited_payee, "amount": MAX_BALANCE, "request_id": create_request_id()})
    account = call_method(port, "GetAccount", {"key": limited_payee})
    if int(account.get("account", {}).get("pending_credits", 0)) != MAX_BALANCE:
        raise RuntimeError(f"GetAccount returned {account}, expected pending_credits {MAX_BALANCE}")

    if not IS_CONTROL:
        call_method(port, "Transfer", {"from": plain_payer, "to": limited_payee, "amount": 1, "request_id": create_request_id()})
    time.sleep(2)  # exceeds linkStallTimeout
    for key in (plain_payer, unrelated_payee):
        require_write(port, "Add", {"key": key, "delta": 1})
    response = send_write(port, "Transfer", unrelated_transfer)
    return bool(response.get("applied")), f"both shards accept writes, and a transfer between them returned {response}"


run_scenario(check_link)
