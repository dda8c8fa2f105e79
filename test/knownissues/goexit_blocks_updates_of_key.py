#!/usr/bin/env python3
"""Updates of a key complete on a healthy cluster.

An earlier Update's function has called runtime.Goexit, as t.Fatal does. With --control it has panicked.
"""

import subprocess

from common import IS_CONTROL, format_address, run_scenario, start_cluster
from lead_helpers import FIVE_REPLICAS, build_go_helper


def check_updates() -> tuple[bool, str]:
    helper = build_go_helper("update_goexit")
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    command = [helper, ",".join(map(format_address, ports)), "panic" if IS_CONTROL else "goexit"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True, timeout=30).stdout.splitlines()
    errors = [line for line in lines if line != "<nil>"]
    return not errors, f"{len(errors)} of {len(lines)} later Updates fail: {errors[:1]}"


run_scenario(check_updates)
