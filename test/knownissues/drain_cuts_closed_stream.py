#!/usr/bin/env python3
"""A caller that has closed its side of a stream gets every result from a stopping server.

The caller sends one message of 10,000 deposits to the proxy and closes at once. The flushes take 400 ms, and the proxy gets SIGTERM.
With --control the proxy gets no signal.
"""

import json
import os
import signal
import subprocess
import time

from common import BASE_PORT, BINARY, IS_CONTROL, WORK_DIRECTORY, format_address, processes, run_cli, run_scenario, start_cluster, start_process, wait_for_status

SCRIPT_DIRECTORY = os.path.dirname(os.path.realpath(__file__))

OPERATION_COUNT = 10_000


def check() -> tuple[bool, str]:
    helper = os.path.join(WORK_DIRECTORY, "stream_backlog")
    subprocess.run(["go", "build", "-o", helper, os.path.join(SCRIPT_DIRECTORY, "stream_backlog.go")], check=True)
    ports, _ = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    proxy_port = BASE_PORT + 10
    proxy = start_process("proxy", [BINARY, "proxy", "--listen", format_address(proxy_port), "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([proxy_port], "/readyz")
    exit_code, output = run_cli(ports, "fault", "n1", "n2", "n3", "n4", "n5", "--disk-delay", "400ms")
    if exit_code != 0:
        raise RuntimeError(f"fault exited with {exit_code}: {output}")

    caller = subprocess.Popen([helper, format_address(proxy_port), str(OPERATION_COUNT), "0"], stdout=subprocess.PIPE, text=True)
    processes.append(caller)
    if caller.stdout.readline() != "sent\n":
        raise RuntimeError("the caller did not send its message")
    time.sleep(0.2)
    if not IS_CONTROL:
        proxy.send_signal(signal.SIGTERM)
    summary = json.loads(caller.stdout.readline())
    if not IS_CONTROL and not summary["is_draining"]:
        raise RuntimeError(f"the stream ended before the drain: {summary}")
    return summary["status"] == "OK" and summary["result_count"] == OPERATION_COUNT, (
        f"{summary['result_count']} of {OPERATION_COUNT} results after {summary['last_result_seconds']:.1f} s, status {summary['status'][:70]}")


run_scenario(check)
