#!/usr/bin/env python3
"""Another member builds an archive file soon after all members that have it have crashed.

It runs a scripted schedule of the engine in virtual time. With --control it runs one in which they stay up.
"""

from common import IS_CONTROL, run_scenario
from faults import run_go_test

TEST_NAME = "TestFileIsAddedOnlyOnceAWriteQuorumHasFlushedIt" if IS_CONTROL else "TestAnotherMemberBuildsOnceAllHoldersAreDown"

run_scenario(lambda: run_go_test("core/engine", TEST_NAME, "the last tail in the catalog"))
