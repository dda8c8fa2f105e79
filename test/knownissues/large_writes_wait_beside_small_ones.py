#!/usr/bin/env python3
"""A cluster with spare capacity writes 20 MiB/s of large values with a median below 500 ms, also beside small writes.

With --control there are no small writes.
"""

from common import IS_CONTROL, run_scenario, start_cluster
from load_helpers import read_bench_report, start_bench

MAX_MEDIAN_MS = 500
SMALL_FLAGS = ("--keys", "1000", "--rate", "2000", "--write-percent", "100", "--add-percent", "100", "--duration", "20s")
LARGE_FLAGS = ("--key-prefix", "large/", "--keys", "1000", "--value-size", "16384", "--write-percent", "100", "--rate", "1280", "--timeout", "5s",
               "--warm-up", "4s", "--duration", "8s")


def check_large_writes() -> tuple[bool, str]:
    ports, _ = start_cluster(init_flags=())
    if not IS_CONTROL:
        start_bench(ports, *SMALL_FLAGS)
    median_ms = read_bench_report(start_bench(ports, *LARGE_FLAGS))["write"]["p50_ms"]
    return median_ms < MAX_MEDIAN_MS, f"the large writes have a median of {median_ms:.0f} ms"


run_scenario(check_large_writes)
