#!/usr/bin/env python3
"""New keyed writes apply after the drop of a file that fast clocks have dated, also if its writes had no first_sent_at.

It runs the state machine alone. With --control the writes have that field.
"""

from common import IS_CONTROL, run_scenario
from faults import run_go_test

TEST_NAME = "TestDropOfFileOfFastClocksRefusesOnlyItsWrites" if IS_CONTROL else "TestDropOfUndatedWriteOfFastClocksAdmitsNewWrites"

run_scenario(lambda: run_go_test("core/outcome", TEST_NAME, "expected applied"))
