#!/usr/bin/env python3
"""`node replace` must finish when the node to replace is the first endpoint and has a failed disk.

--control lists the same three endpoints with the faulty node last.
"""

import os
import shutil
import time

from common import BASE_PORT, IS_CONTROL, WORK_DIRECTORY, format_address, run_cli, run_scenario, send_request, start_cluster, start_node, wait_for_status, wait_until

ATTEMPT_COUNT = 4


def check_replace() -> tuple[bool, str]:
    ports, _ = start_cluster(7)
    replacement_port = BASE_PORT + 7
    start_node("n8", replacement_port)
    wait_for_status([replacement_port], "/healthz")
    shutil.rmtree(os.path.join(WORK_DIRECTORY, "n1"))
    if not wait_until(lambda: "cannot be flushed" in send_request(ports[0], "/startupz")[1], 20):
        raise RuntimeError("n1 does not report its disk failure after 20 s")
    endpoints = [ports[1], ports[2], ports[0]] if IS_CONTROL else ports[:3]
    exit_codes = []
    for _ in range(ATTEMPT_COUNT):
        exit_code, output = run_cli(endpoints, "node", "replace", "n1", format_address(replacement_port), timeout_s=20)
        exit_codes.append(exit_code)
        print(f"exit code {exit_code}: {output.splitlines()[-1][:160]}", flush=True)
        if exit_code == 0:
            return True, f"node replace finished; exit codes {exit_codes}"
        time.sleep(3)
    return False, f"node replace never finished with 6 of 7 nodes and 2 of 3 endpoints healthy; exit codes {exit_codes} (124: no end after 20 s)"


run_scenario(check_replace)
