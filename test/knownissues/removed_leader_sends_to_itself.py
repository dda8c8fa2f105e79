#!/usr/bin/env python3
"""A leader that has removed itself from a shard must not send itself a removal notice.

This replays a simulator seed, which a change to the core can make pass by chance. --control replays the next seed.
"""

import subprocess

from common import IS_CONTROL, run_scenario

SEED = 3562733 if IS_CONTROL else 3562732


def check_seed() -> tuple[bool, str]:
    result = subprocess.run(["go", "run", "./internal/testsupport/sim/cmd/simulate", "-first", str(SEED), "-count", "1"], capture_output=True, text=True)
    if "receive a frame" in result.stdout + result.stderr:
        return False, "a node received a frame from itself"
    result.check_returncode()
    return True, "the seed passes"


run_scenario(check_seed)
