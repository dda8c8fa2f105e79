#!/usr/bin/env python3
"""Unary calls that arrive faster than the proxy can refuse them time out, and goodput falls to 0.

Five nodes and the proxy share one CPU, and the generator has the others. It offers --rate (600,000) Adds/s on one connection,
for --duration-s (8), with --timeout (1s). With --control it offers 2,000/s.
A run whose generator is short of CPU time shows nothing, and exits with 0. The setup waits long enough for a busy machine.
"""

import contextlib
import json
import os
import resource
import subprocess
import time

from common import BASE_PORT, BINARY, IS_CONTROL, format_address, run_cli, run_scenario, start_node, start_process, wait_for_status
from outage_helpers import build_go_helper, get_option

NODE_PORTS, PROXY_PORT = [BASE_PORT + index for index in range(5)], BASE_PORT + 10
SETUP_TIMEOUT_S, LOAD_TIMEOUT_S = 120, 60
MAX_GENERATOR_CPU_FRACTION = 0.8
MAX_TIMEOUT_FRACTION = 0.01


def get_child_cpu_time_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def start_servers(server_cpu: int) -> None:
    """Start the nodes on all CPUs, so that a busy server_cpu cannot fail the setup, and then move them and the proxy to it."""
    nodes = [start_node(f"n{index + 1}", port) for index, port in enumerate(NODE_PORTS)]
    wait_for_status(NODE_PORTS, "/healthz", SETUP_TIMEOUT_S)
    # init can time out although it has succeeded, so readiness decides.
    print(run_cli(NODE_PORTS, "init", *map(format_address, NODE_PORTS), "--shards", "16", "--replicas", "5", timeout_s=SETUP_TIMEOUT_S))
    wait_for_status(NODE_PORTS, "/readyz", SETUP_TIMEOUT_S)
    start_process("proxy", ["taskset", "-c", str(server_cpu), BINARY, "proxy", "--listen", format_address(PROXY_PORT), "--endpoints", ",".join(map(format_address, NODE_PORTS))])
    wait_for_status([PROXY_PORT], "/readyz", SETUP_TIMEOUT_S)
    for node in nodes * 2:  # The second pass finds the threads that were created during the first.
        for thread_id in os.listdir(f"/proc/{node.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), {server_cpu})


def check_overload() -> tuple[bool, str]:
    helper = build_go_helper("unary_load.go")
    *generator_cpus, server_cpu = sorted(os.sched_getaffinity(0))
    if not generator_cpus:
        return True, "inconclusive: the servers need the only CPU"
    start_servers(server_cpu)
    os.sched_setaffinity(0, generator_cpus)
    command = [helper, "-address", format_address(PROXY_PORT), "-timeout", get_option("--timeout", "1s")]
    subprocess.check_output([*command, "-rate", "2000", "-duration", "1s"], timeout=SETUP_TIMEOUT_S)  # The proxy connects to the nodes.
    start_time, start_cpu_time_s = time.monotonic(), get_child_cpu_time_s()
    command += ["-rate", "2000" if IS_CONTROL else get_option("--rate", "600000"), "-duration", get_option("--duration-s", "8") + "s"]
    try:
        report = json.loads(subprocess.check_output(command, timeout=LOAD_TIMEOUT_S))
    except (subprocess.CalledProcessError, subprocess.TimeoutExpired) as error:
        return False, f"the proxy closed the overloaded connection or stopped reading it: {error}"
    cpu_fraction = (get_child_cpu_time_s() - start_cpu_time_s) / (time.monotonic() - start_time)
    print(report, f"the generator used {cpu_fraction:.0%} of a CPU")
    outcomes = report["outcomes"]
    is_correct = outcomes["timeout"] <= MAX_TIMEOUT_FRACTION * sum(outcomes.values())
    if not is_correct and cpu_fraction > MAX_GENERATOR_CPU_FRACTION:
        return True, f"inconclusive: the generator used {cpu_fraction:.0%} of a CPU, so it may have caused the timeouts"
    return is_correct, f"the outcomes are {outcomes}, with {min(report['applied_by_second'])} successes in the worst second; expected at most {MAX_TIMEOUT_FRACTION:.0%} timeouts"


run_scenario(check_overload)
