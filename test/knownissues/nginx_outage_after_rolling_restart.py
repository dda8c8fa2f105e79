#!/usr/bin/env python3
"""Behind examples/nginx.conf, a rolling restart as in docs/deployment.md must not refuse calls while all nodes are ready.

With --control one of the five nodes is left out of the restart.
"""

import os
import signal
import subprocess
import threading
import time
from typing import Sequence

from common import (
    BASE_PORT, IS_CONTROL, WORK_DIRECTORY, format_address, run_cli, run_scenario, send_request, start_cluster, start_node, start_process, stop_processes,
    wait_for_status, wait_until,
)

JSON_PORT = BASE_PORT + 11
CALLER_COUNT = 4


def start_nginx(ports: Sequence[int]) -> subprocess.Popen:
    with open("examples/nginx.conf") as example:
        config = example.read()
    replacements = {7380: BASE_PORT + 10, 7381: JSON_PORT} | {7400 + index: port for index, port in enumerate(ports)}
    for old_port, new_port in replacements.items():
        config = config.replace(format_address(old_port), format_address(new_port))
    path = os.path.join(WORK_DIRECTORY, "nginx.conf")
    with open(path, "w") as output:
        output.write(config)
    # One process, so that SIGKILL leaves no worker behind.
    return start_process("nginx", ["nginx", "-p", WORK_DIRECTORY, "-c", path, "-g", "master_process off;"])


def get_key() -> int:
    return send_request(JSON_PORT, "/wqkv.v1.KV/Get", {"key": "account/1"})[0]


def check() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    start_nginx(ports)
    if not wait_until(lambda: get_key() == 200, 10):
        raise RuntimeError("nginx does not serve")
    samples, is_done = [], threading.Event()

    def call_repeatedly() -> None:
        while not is_done.wait(0.002):
            samples.append((time.monotonic(), get_key()))

    callers = [threading.Thread(target=call_repeatedly, daemon=True) for _ in range(CALLER_COUNT)]
    for caller in callers:
        caller.start()
    start_time = time.monotonic()
    for index, port in enumerate(ports[:-1] if IS_CONTROL else ports):
        stop_processes([nodes[index]], signal.SIGTERM)
        nodes[index] = start_node(f"n{index + 1}", port)
        wait_for_status([port], "/startupz")
        if not wait_until(lambda: run_cli(ports, "status", "--check")[0] == 0, 60):
            raise RuntimeError("status --check does not succeed")
    wait_for_status(ports, "/readyz")
    end_time = time.monotonic()
    time.sleep(11)
    is_done.set()
    for caller in callers:
        caller.join()
    failure_times = [sample_time for sample_time, status in samples if status == 502]
    late_count = sum(failure_time > end_time for failure_time in failure_times)
    outage_seconds = max(failure_times) - min(failure_times) if failure_times else 0
    return not failure_times, (f"restart took {end_time - start_time:.1f} s; {len(failure_times)} of {len(samples)} calls got 502 over {outage_seconds:.1f} s, "
                               f"{late_count} of them with all nodes ready")


run_scenario(check)
