#!/usr/bin/env python3
"""A slow shard alone causes no refusal while a client has fewer than 16,384 requests in flight to it.

One client sends 3,500 Adds per second to one key, and all nodes get a network delay of 200 ms after 2 s.
Each round has a new cluster, because the refusals depend on a change of leader. --control omits the delay.
"""

import json
import os
import subprocess
import time

from common import BASE_PORT, ENVIRONMENT, IS_CONTROL, WORK_DIRECTORY, format_address, processes, run_cli, run_scenario, start_cluster, stop_processes

ROUND_COUNT = 5
NODE_COUNT = 7
DOCUMENTED_IN_FLIGHT_LIMIT = 16_384


def check_refusals() -> tuple[bool, str]:
    load_binary = os.path.join(WORK_DIRECTORY, "add_load")
    subprocess.run(["go", "build", "-o", load_binary, os.path.join(os.path.dirname(os.path.realpath(__file__)), "add_load.go")], check=True)
    refusal_counts = []
    for round_index in range(ROUND_COUNT):
        ports, nodes = start_cluster(NODE_COUNT, first_index=round_index * NODE_COUNT)
        load = subprocess.Popen([load_binary, "-endpoints", ",".join(map(format_address, ports))], stdout=subprocess.PIPE, text=True, env=ENVIRONMENT)
        processes.append(load)
        time.sleep(2)
        if not IS_CONTROL:
            exit_code, output = run_cli(ports, "fault", *(f"n{port - BASE_PORT + 1}" for port in ports), "--network-delay", "200ms")
            if exit_code != 0:
                raise RuntimeError(f"fault exited with {exit_code}: {output}")
        counts = json.loads(load.communicate(timeout=60)[0])
        print(counts, flush=True)
        if counts["peak_in_flight"] < DOCUMENTED_IN_FLIGHT_LIMIT:
            refusal_counts.append(counts.get("resource_exhausted", 0))
        stop_processes(nodes)
    return not any(refusal_counts), f"resource_exhausted per round of 28,000 writes, with fewer than {DOCUMENTED_IN_FLIGHT_LIMIT} in flight: {refusal_counts}"


run_scenario(check_refusals)
