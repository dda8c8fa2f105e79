#!/usr/bin/env python3
"""A key that was imported, spent and deleted stays deleted when the import is repeated.

Commit 2b31e5e (WQKV_FIRST) imports the file. This release then opens the directories, and serves the debit, the delete and the repeat.
--control: the first import follows the upgrade.
"""

from common import BASE_PORT, IS_CONTROL, format_address, run_scenario, start_node, start_process, stop_processes, wait_for_status
from upgrade_helpers import FIVE_REPLICAS, build_path, get_balance, get_binary, get_node_name, run_checked, run_command, wait_for_recovery

TOTALS = ("--expect-rows", "50", "--expect-sum", "50000")


def check_repeated_import() -> tuple[bool, str]:
    first_binary, ports, csv_path = get_binary("WQKV_FIRST"), [BASE_PORT + index for index in range(5)], build_path("accounts.csv")
    with open(csv_path, "w") as csv_file:
        csv_file.write("key,balance\n" + "".join(f"account/{index},1000\n" for index in range(50)))
    nodes = [start_process(name, [first_binary, "server", "--name", name, "--data-dir", build_path(name), "--listen", format_address(port)])
             for port, name in zip(ports, map(get_node_name, ports))]
    wait_for_status(ports, "/healthz")
    run_checked(ports, "init", *map(format_address, ports), *FIVE_REPLICAS, binary=first_binary)
    if not IS_CONTROL:
        run_checked(ports, "import", csv_path, binary=first_binary)
    stop_processes(nodes)
    for port in ports:
        start_node(get_node_name(port), port)
    wait_for_recovery(ports)
    if IS_CONTROL:
        run_checked(ports, "import", csv_path, *TOTALS)
    run_checked(ports, "add", "account/9", "-1000")
    run_checked(ports, "delete", "account/9", "--overwrite")
    exit_code, balance = run_command(ports, "import", csv_path, *TOTALS).returncode, get_balance(ports[0], "account/9")
    return balance is None, f"the repeated import exits with {exit_code}, and the deleted account has the balance {balance}; expected None"


run_scenario(check_repeated_import)
