#!/usr/bin/env python3
"""On a slow network, many small BatchGets mark their keys as blocked, and further calls with these keys fail.

All nodes have 350 ms of delay. 1,200 loops read the same 32 keys with a timeout of 2 s. With --control there are 600 loops.
"""

import json
import os
import subprocess

from cluster_helpers import set_fault
from common import IS_CONTROL, WORK_DIRECTORY, format_address, run_scenario, start_cluster

SCRIPT_DIRECTORY = os.path.dirname(os.path.realpath(__file__))
MAX_FAILED_FRACTION = 0.01


def check_calls() -> tuple[bool, str]:
    helper = os.path.join(WORK_DIRECTORY, "distant_batch_gets")
    subprocess.run(["go", "build", "-o", helper, os.path.join(SCRIPT_DIRECTORY, "distant_batch_gets.go")], check=True)
    ports, _ = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    for port in ports:
        set_fault(port, network_delay="0.35s")
    counts = json.loads(subprocess.check_output([helper, format_address(ports[0]), "2s", "600" if IS_CONTROL else "1200"], timeout=90))
    return counts["failed"] <= MAX_FAILED_FRACTION * sum(counts.values()), f"the outcomes are {counts}; expected at most {MAX_FAILED_FRACTION:.0%} to fail"


run_scenario(check_calls)
