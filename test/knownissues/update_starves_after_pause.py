#!/usr/bin/env python3
"""Processes that call Update on one key must all make progress again after a short pause.

Two processes call Update at RATE per second each, with a function of microseconds. All nodes are paused once
for PAUSE_S. The check covers the last CHECKED_S seconds of the run. --control omits the pause.
"""

import json
import os
import signal
import subprocess
import time

from common import IS_CONTROL, WORK_DIRECTORY, format_address, run_scenario, start_cluster, start_process

RATE = int(os.environ.get("RATE", "2500"))
PAUSE_S = float(os.environ.get("PAUSE_S", "1"))
PROCESS_COUNT = 2
PAUSE_AT_S = 4
DURATION_S = 35
CHECKED_S = 15


def check_update_progress() -> tuple[bool, str]:
    load_binary = os.path.join(WORK_DIRECTORY, "update_load")
    subprocess.run(["go", "build", "-o", load_binary, os.path.join(os.path.dirname(os.path.realpath(__file__)), "update_load.go")], check=True)
    ports, nodes = start_cluster()
    command = [load_binary, "-endpoints", ",".join(map(format_address, ports)), "-rate", str(RATE), "-duration", f"{DURATION_S}s"]
    loads = [start_process(f"load{index}", command) for index in range(PROCESS_COUNT)]
    time.sleep(PAUSE_AT_S)
    if not IS_CONTROL:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        for node in nodes:
            node.send_signal(signal.SIGCONT)
    totals = []
    for index, load in enumerate(loads):
        if load.wait(DURATION_S + 30) != 0:
            raise RuntimeError(f"load process {index} exited with {load.returncode}")
        with open(os.path.join(WORK_DIRECTORY, f"load{index}.log")) as log_file:
            rows = [json.loads(line) for line in log_file]
        function_us = sum(row["function_us"] for row in rows) / sum(row["function_calls"] for row in rows)
        print(f"process {index}: mean function time {function_us:.0f} us, last error {rows[-1]['last_error']!r}")
        print("  successes per second:", *(row["successes"] for row in rows))
        print("  failures per second: ", *(row["failures"] for row in rows))
        checked = [row for row in rows if row["second"] >= DURATION_S - CHECKED_S]
        totals.append((sum(row["successes"] for row in checked), sum(row["failures"] for row in checked)))
    is_correct = all(failure_count <= success_count / 100 for success_count, failure_count in totals)
    return is_correct, f"(successes, failures) per process in the last {CHECKED_S} s, with all nodes healthy: {totals}"


run_scenario(check_update_progress)
