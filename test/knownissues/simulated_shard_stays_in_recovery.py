#!/usr/bin/env python3
"""K203: in simulator seed 7550985, a shard with three empty replicas of five makes no progress. --control runs the next seed."""

import subprocess

from common import IS_CONTROL, run_scenario


def check_seed() -> tuple[bool, str]:
    seed = 7550986 if IS_CONTROL else 7550985
    result = subprocess.run(["go", "run", "./internal/testsupport/sim/cmd/simulate", "-first", str(seed), "-count", "1"], capture_output=True, text=True)
    failures = [line for line in result.stdout.splitlines() if line.startswith(f"seed {seed}:")]
    if result.returncode != 0 and not failures:
        raise RuntimeError(result.stderr)
    return not failures, failures[0] if failures else f"seed {seed} passes"


run_scenario(check_seed)
