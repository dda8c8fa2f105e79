#!/usr/bin/env python3
"""With the default 128 shards and congested nodes, the proxy refuses part of a stream's bulk job that has no timeout.

The five nodes share one CPU. A majority is paused for 2 s in each job, unless --no-pause is given. With --control there are 16 shards.
"""

import json
import os
import signal
import subprocess
import sys
import time

from common import BASE_PORT, BINARY, IS_CONTROL, format_address, processes, run_scenario, start_cluster, start_process, wait_for_status
from faults import signal_processes
from outage_helpers import build_go_helper

JOB_COUNT = 4
PROXY_PORT = BASE_PORT + 10


def check_jobs() -> tuple[bool, str]:
    helper = build_go_helper("stream_load.go")
    *other_cpus, node_cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {node_cpu})  # Child processes inherit it.
    ports, nodes = start_cluster(5, init_flags=("--shards", "16" if IS_CONTROL else "128", "--replicas", "5"))
    os.sched_setaffinity(0, other_cpus)
    start_process("proxy", [BINARY, "proxy", "--listen", format_address(PROXY_PORT), "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([PROXY_PORT], "/readyz")
    command = [helper, "-address", format_address(PROXY_PORT), "-endpoint", format_address(ports[0]),
               "-untimed-interval", "1", "-in-flight", "1000000", "-message-size", "1000", "-duration", "5s"]
    for index in range(JOB_COUNT):
        processes.append(job := subprocess.Popen(command, stdout=subprocess.PIPE))
        time.sleep(1)
        if "--no-pause" not in sys.argv:
            signal_processes(nodes[2:], signal.SIGSTOP)
            time.sleep(2)
            signal_processes(nodes[2:], signal.SIGCONT)
        outcomes = json.loads(job.communicate(timeout=60)[0])["outcomes"]
        if set(outcomes) != {"applied"}:
            return False, f"job {index + 1} had the outcomes {outcomes}; expected only applied"
    return True, f"{JOB_COUNT} jobs had no refusal"


run_scenario(check_jobs)
