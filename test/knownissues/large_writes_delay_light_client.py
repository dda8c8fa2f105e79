#!/usr/bin/env python3
"""Beside writers of large values, a light client's write p99 stays within three times that without them.

Four closed loops write values of 8 KiB. With --control there are none.
"""

from common import IS_CONTROL, run_scenario, start_cluster
from load_helpers import read_bench_report, start_bench

MAX_RATIO = 3
LIGHT_FLAGS = ("--keys", "1000", "--rate", "1000", "--write-percent", "100", "--warm-up", "4s", "--duration", "6s")
HEAVY_FLAGS = ("--keys", "1024", "--value-size", "8192", "--write-percent", "100", "--rate", "0", "--concurrency", "256", "--duration", "12s")


def check_light_client() -> tuple[bool, str]:
    ports, _ = start_cluster()
    alone_ms = read_bench_report(start_bench(ports, *LIGHT_FLAGS))["write"]["p99_ms"]
    for index in range(0 if IS_CONTROL else 4):
        start_bench(ports, "--key-prefix", f"large{index}/", *HEAVY_FLAGS)
    beside_ms = read_bench_report(start_bench(ports, *LIGHT_FLAGS))["write"]["p99_ms"]
    return beside_ms <= MAX_RATIO * alone_ms, f"the write p99 is {alone_ms:.1f} ms alone, and then {beside_ms:.1f} ms"


run_scenario(check_light_client)
