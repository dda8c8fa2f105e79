#!/usr/bin/env python3
"""K534: in one simulated run, the lease of an abandoned backup starts late, so a merged file outlives it. The control is the next seed."""

import pathlib
import subprocess

from common import IS_CONTROL, run_scenario

SEED = 433757 if IS_CONTROL else 433756


def check_seed() -> tuple[bool, str]:
    command = ["go", "run", "./internal/testsupport/sim/cmd/simulate", "-first", str(SEED), "-count", "1"]
    result = subprocess.run(command, cwd=pathlib.Path(__file__).resolve().parents[2], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 0:
        return True, f"seed {SEED} passes"
    if "which no replica of it needs" not in result.stdout:
        raise RuntimeError(f"seed {SEED} failed for another cause: {result.stdout[-500:]}")
    return False, f"in seed {SEED}, a node keeps a merged file beyond the lease of a backup"


run_scenario(check_seed)
