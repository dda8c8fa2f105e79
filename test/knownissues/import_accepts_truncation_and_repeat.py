#!/usr/bin/env python3
"""`import` stores truncated files, and a repeat with --overwrite undoes an acknowledged debit.

Arguments select cases: truncated, overwrite. The default is all.
--control: --expect-rows and --expect-sum have the source's totals, and the repeat has no --overwrite.
"""

import sys
from typing import Sequence

from common import IS_CONTROL, run_cli, run_scenario, start_cluster
from faults import FIVE_REPLICAS, call_until_outcome, get_balance, get_path


def import_text(ports: Sequence[int], file_name: str, text: str, row_count: int, total: int, *flags: str) -> int:
    with open(get_path(file_name), "w") as source_file:
        source_file.write(text)
    totals = ("--expect-rows", str(row_count), "--expect-sum", str(total)) if IS_CONTROL else ()
    return run_cli(ports, "import", get_path(file_name), *totals, *flags)[0]


def check_truncated(ports: Sequence[int]) -> str | None:
    import_text(ports, "truncated.csv", "account,balance\ncut/1,500\ncut/2,700\ncut/3,125000\ncut/4,900\n"[:-14], 4, 127100)
    balance = get_balance(ports[0], "cut/3")
    return balance and f"a file that ends within 125000 stores {balance}"


def check_overwrite(ports: Sequence[int]) -> str | None:
    text = "account,balance\nrepeat/1,1000\n"
    import_text(ports, "repeat.csv", text, 1, 1000, "--overwrite")
    if not call_until_outcome(ports[0], "Add", {"key": "repeat/1", "delta": -400, "idempotency_key": "payment-1"}).get("applied"):
        raise RuntimeError("the Add was not applied")
    import_text(ports, "repeat.csv", text, 1, 1000, *(() if IS_CONTROL else ("--overwrite",)))
    balance = get_balance(ports[0], "repeat/1")
    return balance != 600 and f"the repeat turns a balance of 600 back into {balance}"


def check_import() -> tuple[bool, str]:
    cases = {"truncated": check_truncated, "overwrite": check_overwrite}
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    failures = {name: cases[name](ports) for name in [name for name in cases if name in sys.argv] or cases}
    for name, failure in failures.items():
        print(f"{name}: {failure or 'correct'}")
    failed_names = [name for name, failure in failures.items() if failure]
    return not failed_names, f"{len(failed_names)} of {len(failures)} cases fail: {', '.join(failed_names)}"


run_scenario(check_import)
