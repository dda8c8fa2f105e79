#!/usr/bin/env python3
"""After the `restore` of WQKV_PREVIOUS (commit 6a4e5e2) from a machine 5 minutes ahead, current nodes refuse new writes.

--slow: the clock is 45 s behind, and Resolve must cancel no lost write. --control: the clock is correct.
"""

import http.client
import os
import subprocess
import sys
from collections import Counter

import clock_offset
from backup_helpers import build_command, build_path
from clock_offset import create_launcher
from common import BASE_PORT, BINARY, ENVIRONMENT, IS_CONTROL, call_method, create_request_id, format_address, run_scenario, start_node, stop_processes, wait_for_status

PREVIOUS_BINARY = os.path.abspath(os.environ["WQKV_PREVIOUS"])
OFFSET_S = 0 if IS_CONTROL else -45 if "--slow" in sys.argv else 300


def start_nodes(binary: str, first_index: int, *init_flags: str) -> tuple[list[int], list[subprocess.Popen]]:
    ports = [BASE_PORT + first_index + index for index in range(5)]
    nodes = [start_node(f"n{port}", port, binary=binary) for port in ports]
    wait_for_status(ports, "/healthz")
    subprocess.run([binary, "init", *map(format_address, ports), "--replicas", "5", "--shards", "4", *init_flags], check=True, capture_output=True, env=ENVIRONMENT)
    return ports, nodes


def send_adds(port: int) -> list[dict]:
    """Return the key and request ID of each applied Add."""
    identities = [{"key": f"account/{index}", "request_id": create_request_id()} for index in range(20)]
    return [identity for identity in identities if call_method(port, "Add", {**identity, "delta": 1, "create": True}).get("applied")]


def check_resolve() -> tuple[bool, str]:
    ports, nodes = start_nodes(PREVIOUS_BINARY, 0)
    wait_for_status(ports, "/readyz")
    call_method(ports[0], "Add", {"key": "initial", "delta": 1, "create": True, "request_id": create_request_id(-50)})
    subprocess.run([PREVIOUS_BINARY, *build_command(ports, "backup", build_path("backup"))[1:]], check=True, capture_output=True, env=ENVIRONMENT)
    lost_writes = send_adds(ports[0])
    stop_processes(nodes)
    ports, _ = start_nodes(BINARY, 5, "--for-restore")
    connection = http.client.HTTPConnection("127.0.0.1", ports[0])
    connection.request("GET", "/healthz")
    print("the node's Date header:", connection.getresponse().getheader("Date"))
    clock_offset.BINARY = PREVIOUS_BINARY
    subprocess.run([create_launcher("restore", OFFSET_S), *build_command(ports, "restore", build_path("backup"))[1:]], check=True, capture_output=True, env=ENVIRONMENT)
    outcomes = Counter(call_method(ports[0], "Resolve", identity).get("outcome") for identity in lost_writes)
    applied_count = len(send_adds(ports[0]))
    return outcomes["canceled"] == 0 and applied_count == 20, f"Resolve of the lost writes says {dict(outcomes)}; {applied_count} of 20 new writes apply"


run_scenario(check_resolve)
