#!/usr/bin/env python3
"""The timeout of a stream operation counts from its message's arrival, and is at most the server's (stream.proto).

One message of 10,000 deposits without a timeout reaches a proxy with --timeout 1s, while the flushes take 500 ms.
With --control the message has a timeout of 1 s, which should be the same as none.
"""

import json
import os
import subprocess

from common import BASE_PORT, BINARY, IS_CONTROL, WORK_DIRECTORY, format_address, run_cli, run_scenario, start_cluster, start_process, wait_for_status

SCRIPT_DIRECTORY = os.path.dirname(os.path.realpath(__file__))

OPERATION_COUNT = 10_000
MAX_RESULT_SECONDS = 2


def check() -> tuple[bool, str]:
    helper = os.path.join(WORK_DIRECTORY, "stream_backlog")
    subprocess.run(["go", "build", "-o", helper, os.path.join(SCRIPT_DIRECTORY, "stream_backlog.go")], check=True)
    ports, _ = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    proxy_port = BASE_PORT + 10
    start_process("proxy", [BINARY, "proxy", "--listen", format_address(proxy_port), "--timeout", "1s", "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([proxy_port], "/readyz")
    exit_code, output = run_cli(ports, "fault", "n1", "n2", "n3", "n4", "n5", "--disk-delay", "500ms")
    if exit_code != 0:
        raise RuntimeError(f"fault exited with {exit_code}: {output}")
    command = [helper, format_address(proxy_port), str(OPERATION_COUNT), "1s" if IS_CONTROL else "0"]
    summary = json.loads(subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()[-1])
    if summary["status"] != "OK":
        raise RuntimeError(f"the stream ended with {summary['status']}")
    return summary["last_result_seconds"] <= MAX_RESULT_SECONDS, (
        f"the last of {summary['result_count']} results came after {summary['last_result_seconds']:.1f} s, "
        f"the last of {summary['applied_count']} applied after {summary['last_applied_seconds']:.1f} s; the timeout is 1 s")


run_scenario(check)
