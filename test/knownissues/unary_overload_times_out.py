#!/usr/bin/env python3
"""Unary calls that arrive faster than the proxy can refuse them time out, and goodput falls to 0.

Five nodes and the proxy share one CPU, and the generator has the others. It offers --rate (250,000) Adds/s on one connection,
for --duration-s (8), with --timeout (1s). With --control it offers 2,000/s.
"""

import json
import os
import resource
import subprocess
import time

from common import BASE_PORT, BINARY, IS_CONTROL, format_address, run_scenario, start_cluster, start_process, wait_for_status
from outage_helpers import build_go_helper, get_option

PROXY_PORT = BASE_PORT + 10
MAX_GENERATOR_CPU_FRACTION = 0.8
MAX_TIMEOUT_FRACTION = 0.01


def get_child_cpu_time_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def check_overload() -> tuple[bool, str]:
    helper = build_go_helper("unary_load.go")
    *generator_cpus, server_cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {server_cpu})  # Child processes inherit it.
    ports, _ = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    start_process("proxy", [BINARY, "proxy", "--listen", format_address(PROXY_PORT), "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([PROXY_PORT], "/readyz")
    os.sched_setaffinity(0, generator_cpus)
    command = [helper, "-address", format_address(PROXY_PORT), "-timeout", get_option("--timeout", "1s")]
    subprocess.check_output([*command, "-rate", "2000", "-duration", "1s"], timeout=30)  # The proxy connects to the nodes.
    start_time, start_cpu_time_s = time.monotonic(), get_child_cpu_time_s()
    command += ["-rate", "2000" if IS_CONTROL else get_option("--rate", "250000"), "-duration", get_option("--duration-s", "8") + "s"]
    report = json.loads(subprocess.check_output(command, timeout=60))
    cpu_fraction = (get_child_cpu_time_s() - start_cpu_time_s) / (time.monotonic() - start_time)
    print(report, f"the generator used {cpu_fraction:.0%} of a CPU")
    if cpu_fraction > MAX_GENERATOR_CPU_FRACTION:
        raise RuntimeError(f"the generator used {cpu_fraction:.0%} of a CPU, so it may have caused the timeouts")
    outcomes = report["outcomes"]
    return outcomes["timeout"] <= MAX_TIMEOUT_FRACTION * sum(outcomes.values()), (
        f"the outcomes are {outcomes}, with {min(report['applied_by_second'])} successes in the worst second; expected at most {MAX_TIMEOUT_FRACTION:.0%} timeouts")


run_scenario(check_overload)
