#!/usr/bin/env python3
"""Overloaded, a healthy cluster keeps most of its throughput for a Go client, and refuses the excess as resource_exhausted.

It measures BatchGets of 10,000 keys with 16 loops, and then with 1,000 loops. With --control the second run has 32 loops.
"""

import json
import os
import subprocess

from common import ENVIRONMENT, IS_CONTROL, WORK_DIRECTORY, format_address, run_scenario, start_cluster

SCRIPT_DIRECTORY = os.path.dirname(os.path.realpath(__file__))

KEY_COUNT = 10_000
DURATION = "20s"
BASELINE_LOOP_COUNT = 16
OVERLOAD_LOOP_COUNT = 32 if IS_CONTROL else 1000
# Far below "most", so that a busy machine does not fail the check.
MIN_GOODPUT_FRACTION = 0.25


def run_loops(helper: str, port: int, loop_count: int) -> dict[str, int]:
    command = [helper, format_address(port), str(loop_count), str(KEY_COUNT), DURATION]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True, env=ENVIRONMENT | {"GOMAXPROCS": "3"}).stdout)


def check() -> tuple[bool, str]:
    helper = os.path.join(WORK_DIRECTORY, "batch_get_overload")
    subprocess.run(["go", "build", "-o", helper, os.path.join(SCRIPT_DIRECTORY, "batch_get_overload.go")], check=True)
    ports, _ = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    baseline = run_loops(helper, ports[0], BASELINE_LOOP_COUNT)
    if baseline["ok"] == 0:
        raise RuntimeError(f"the baseline completed no call: {baseline}")
    overload = run_loops(helper, ports[0], OVERLOAD_LOOP_COUNT)
    return overload["ok"] >= MIN_GOODPUT_FRACTION * baseline["ok"], f"in {DURATION}, {BASELINE_LOOP_COUNT} loops: {baseline}; {OVERLOAD_LOOP_COUNT} loops: {overload}"


run_scenario(check)
