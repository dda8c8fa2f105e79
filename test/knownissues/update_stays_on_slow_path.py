#!/usr/bin/env python3
"""The turn of an Update takes a faster route if only its client's path to the leader is slow.

It runs the router in virtual time. With --control the requests are writes, which are relayed.
"""

from common import IS_CONTROL, run_scenario
from faults import run_go_test

TEST_NAME = "TestWritesAvoidASlowPathToAHealthyLeader" if IS_CONTROL else "TestTurnAvoidsASlowPathToAHealthyLeader"

run_scenario(lambda: run_go_test("router/core", TEST_NAME, "expected at most"))
