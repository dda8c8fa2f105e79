#!/usr/bin/env python3
"""A hold whose `to` does not exist is applied. The fee recipe of docs/payments.md then pays the merchant and no fee.

--control: the key `fees` exists.
"""

from common import IS_CONTROL, run_cli, run_scenario, start_cluster
from faults import FIVE_REPLICAS, get_balance, put_balance


def check_recipe() -> tuple[bool, str]:
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    for key, balance in {"account/1": 100, "merchant/7": 0, **({"fees": 0} if IS_CONTROL else {})}.items():
        put_balance(ports[0], key, balance)
    for command in ("transfer account/1 merchant/7 50 --idempotency-key order-1 --hold-timeout 168h",
                    "transfer account/1 fees 2 --idempotency-key order-1/fee --hold-timeout 168h",
                    "capture account/1 --idempotency-key order-1", "capture account/1 --idempotency-key order-1/fee"):
        exit_code, output = run_cli(ports, *command.split())
        print(f"{command}: exit {exit_code}: {' '.join(output.split())}")
        if exit_code != 0:
            break
    merchant, fees = get_balance(ports[0], "merchant/7"), get_balance(ports[0], "fees")
    return (merchant == 50) == (fees == 2), f"the merchant has {merchant}, and fees has {fees}"


run_scenario(check_recipe)
