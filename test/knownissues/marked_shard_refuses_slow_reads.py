#!/usr/bin/env python3
"""A router refuses no read of a popular key while its shard waits for a quorum, also just after an overload.

marked_slow_reads.go runs the router's core in virtual time. With --control no overload precedes the wait.
"""

import json
import subprocess

from common import IS_CONTROL, run_scenario
from faults import build_go_helper


def check_reads() -> tuple[bool, str]:
    command = [build_go_helper("marked_slow_reads.go"), "--marks", "0s" if IS_CONTROL else "300ms"]
    status_counts = json.loads(subprocess.check_output(command, timeout=60))
    return list(status_counts) == ["ok"], f"the reads ended as {status_counts}"


run_scenario(check_reads)
