#!/usr/bin/env python3
"""`node replace` of one node does not end beside another member that is limited and lacks files.

Trigger: n1 is stopped for some seconds under load, and returns below its free disk minimum. Then n5 is replaced by n6.
Expected: the command ends once n6 has every file. n1 is no successor of n5, so no file loses a copy.
Actual: n6 has every file within 2 s, and the command waits for n1 until that has room.
Control: n1 returns with room. With --dead, n5 is killed before its replacement.
"""

import sys
import time

from archive_helpers import list_file_names, write_values
from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_cluster, start_node, stop_processes, wait_for_status
from faults import wait_for_recovery

SERVER_FLAGS = ("--min-log-size", "8MiB", "--archive-tail-size", "256KiB", "--archive-file-size", "1MiB")
LIMIT_FLAGS = () if IS_CONTROL else ("--min-free-disk", "100000GiB")


def check_replacement() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, SERVER_FLAGS, ("--shards", "8", "--replicas", "5", "--history-retention", "720h"))
    write_values(ports, 200, 100)
    wait_for_recovery(ports)
    stop_processes(nodes[:1])
    write_values(ports[1:], 300, 100)
    restarted_node = start_node("n1", ports[0], *SERVER_FLAGS, *LIMIT_FLAGS)
    start_node("n6", BASE_PORT + 5, *SERVER_FLAGS)
    wait_for_status([ports[0], BASE_PORT + 5], "/healthz")
    time.sleep(6)
    if "--dead" in sys.argv:
        stop_processes(nodes[4:])
    arguments = ("node", "replace", "n5", format_address(BASE_PORT + 5))
    exit_code, output = run_cli(ports[1:4], *arguments, timeout_s=35)
    print(output[-600:])
    summary = f"node replace exits with {exit_code}, and n6 lacks {len(list_file_names('n2') - list_file_names('n6'))} files"
    if exit_code != 0:
        stop_processes([restarted_node])
        start_node("n1", ports[0], *SERVER_FLAGS)
        summary += f"; once n1 has room, it exits with {run_cli(ports[1:4], *arguments, timeout_s=35)[0]}"
    return exit_code == 0, summary


run_scenario(check_replacement)
