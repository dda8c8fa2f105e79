#!/usr/bin/env python3
"""A cluster that is starved of CPU time ends its abandoned payments once the load has ended.

It replays one seed of the simulator, in which eight nodes share one CPU. The pending postings are asked about every 500 ms, also while the
earlier inquiries still wait, and those alone keep the cluster overloaded. Any change of a schedule can hide that. --control replays the next seed.
"""

import subprocess

from common import IS_CONTROL, run_scenario

SEED = 213932


def check_seed() -> tuple[bool, str]:
    command = ["go", "run", "./internal/testsupport/sim/cmd/simulate", "-first", str(SEED + IS_CONTROL), "-count", "1"]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=500, check=False)
    if result.returncode == 0:
        return True, "the seed passes"
    if "no progress within" in result.stdout:
        return False, "postings are still pending 30 s after the faults"
    raise RuntimeError(f"the seed failed for another cause: {result.stdout[-500:]}")


run_scenario(check_seed)
