#!/usr/bin/env python3
"""On a slow network, BatchGets beyond 65,536 keys in flight wait for a round of the others, and fail although the cluster is idle.

All nodes have 350 ms of delay. 100 loops read 1,000 keys each with a timeout of 2 s. With --control there are 60 loops.
"""

import json
import subprocess

from cluster_helpers import set_fault
from common import IS_CONTROL, format_address, run_scenario, start_cluster
from faults import build_go_helper

MAX_FAILED_FRACTION = 0.01


def check_calls() -> tuple[bool, str]:
    helper = build_go_helper("batch_get_load.go")
    ports, _ = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    for port in ports:
        set_fault(port, network_delay="0.35s")
    counts = json.loads(subprocess.check_output([helper, "-endpoint", format_address(ports[0]), "-loops", "60" if IS_CONTROL else "100"], timeout=60))
    return counts["failed"] <= MAX_FAILED_FRACTION * sum(counts.values()), f"the outcomes are {counts}; expected at most {MAX_FAILED_FRACTION:.0%} to fail"


run_scenario(check_calls)
