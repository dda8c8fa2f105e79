#!/usr/bin/env python3
"""In every second of a sudden overload, the cluster completes 85% of its capacity, and no call times out.

The simulator offers ten times the capacity as transfers, from 64 clients, with a --timeout of 2s. With --control it offers 0.9 times, from two.
"""

import re
import subprocess

from common import IS_CONTROL, run_scenario
from outage_helpers import get_option

MIN_GOODPUT_PERCENT = 85
LOAD_FLAGS = ("--clients", "2", "--multiple", "0.9") if IS_CONTROL else ("--clients", "64", "--multiple", "10")


def check_overload() -> tuple[bool, str]:
    command = ["go", "run", "./internal/testsupport/sim/cmd/overload", "limit", "--patterns", "transfers", "--cost-scale", "20", "--duration", "2s",
               "--timeout", get_option("--timeout", "2s"), *LOAD_FLAGS]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=500, check=True).stdout
    match = re.search(r"goodput per second \[([\d ]+)\]%, refused \d+, timeouts (\d+)", output)
    if not match:
        raise RuntimeError(f"the simulator printed {output!r}, expected its goodput")
    return min(map(int, match[1].split())) >= MIN_GOODPUT_PERCENT and int(match[2]) == 0, match[0]


run_scenario(check_overload)
