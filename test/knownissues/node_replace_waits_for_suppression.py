#!/usr/bin/env python3
"""`node replace` waits for minutes on the limit on table changes, from which `wqkv node` commands are exempt.

With --rebuild-delay 3s, a dead node is replaced. The new node is down for 8 s, and then two other nodes for 3 s each.
With --control the new node stays up. Takes about 2 minutes.
"""

import os
import time

import common

REPLACE_TIMEOUT_S = int(os.environ.get("REPLACE_TIMEOUT_S", "90"))


def check_replace() -> tuple[bool, str]:
    ports, nodes = common.start_cluster(8, init_flags=("--shards", "64", "--rebuild-delay", "3s"))
    common.stop_processes([nodes[7]])
    ports, new_port = ports[:7], common.BASE_PORT + 8
    new_node = common.start_node("n9", new_port)
    common.wait_for_status([new_port], "/healthz")
    command = ("node", "replace", "n8", common.format_address(new_port))
    exit_code, output = common.run_cli(ports, *command, "--no-wait")
    if exit_code != 0:
        raise RuntimeError(f"node replace --no-wait exited with {exit_code}: {output}")
    if not common.IS_CONTROL:
        time.sleep(0.3)
        common.stop_processes([new_node])
        time.sleep(8)
        common.start_node("n9", new_port)
    for index in range(2):
        common.stop_processes([nodes[index]])
        time.sleep(3)
        common.start_node(f"n{index + 1}", ports[index])
        common.wait_for_status(ports, "/startupz")
    start_time = time.monotonic()
    exit_code, output = common.run_cli(ports, *command, timeout_s=REPLACE_TIMEOUT_S)
    elapsed_s = time.monotonic() - start_time
    if exit_code not in (0, 124):
        raise RuntimeError(f"node replace exited with {exit_code}: {output}")
    status_rows = [" ".join(line.split()) for line in common.run_cli(ports, "status")[1].splitlines() if line.startswith("n9 ")]
    return exit_code == 0, f"node replace: exit code {exit_code} after {elapsed_s:.0f} s, last line {output.splitlines()[-1:]}; status: {status_rows}"


common.run_scenario(check_replace)
