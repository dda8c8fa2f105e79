#!/usr/bin/env python3
"""A repeated `import --overwrite` undoes an acknowledged debit. --control: the repeat has no --overwrite."""

from common import IS_CONTROL, run_cli, run_scenario, start_cluster
from faults import FIVE_REPLICAS, call_until_outcome, get_balance, get_path


def check_import() -> tuple[bool, str]:
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    with open(get_path("repeat.csv"), "w") as source_file:
        source_file.write("account,balance\nrepeat/1,1000\n")
    arguments = ("import", get_path("repeat.csv"), "--expect-rows", "1", "--expect-sum", "1000")
    run_cli(ports, *arguments, "--overwrite")
    if not call_until_outcome(ports[0], "Add", {"key": "repeat/1", "delta": -400, "idempotency_key": "payment-1"}).get("applied"):
        raise RuntimeError("the Add was not applied")
    run_cli(ports, *arguments, *(() if IS_CONTROL else ("--overwrite",)))
    balance = get_balance(ports[0], "repeat/1")
    return balance == 600, f"after the repeat the balance is {balance}, expected 600"


run_scenario(check_import)
