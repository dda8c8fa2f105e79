#!/usr/bin/env python3
"""Another member builds an archive file soon after all members that have it have crashed.

It runs a scripted schedule of the engine in virtual time. With --control it runs one in which they stay up.
"""

import subprocess

from common import IS_CONTROL, run_scenario
from faults import SCRIPT_DIRECTORY


def check_task() -> tuple[bool, str]:
    name = "TestFileIsAddedOnlyOnceAWriteQuorumHasFlushedIt" if IS_CONTROL else "TestAnotherMemberBuildsOnceAllHoldersAreDown"
    command = ["go", "test", "-v", "-count=1", "-tags=knownissue", f"-run=^{name}$", "../../internal/core/engine"]
    output = subprocess.run(command, cwd=SCRIPT_DIRECTORY, capture_output=True, text=True, timeout=500, check=False).stdout
    if f"--- PASS: {name}" in output:
        return True, "the file was added"
    if "the last tail in the catalog" in output:
        return False, "the file was not added within 1.5 s"
    raise RuntimeError(f"{name} reached no verdict: {output}")


run_scenario(check_task)
