#!/usr/bin/env python3
"""A grpc-js caller that ignores `draining` gets no result for applied writes when its node stops. Needs node and npm.

--slow: the caller closes its side at `draining`, and spends 20 ms on each response instead of 2 ms.
--far: the caller closes its side at `draining`, and is 400 ms away in each direction.
--control: it closes its side, and is near.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys

from common import BASE_PORT, ENVIRONMENT, IS_CONTROL, format_address, processes, run_scenario, start_cluster, stop_processes, wait_until
from faults import FIVE_REPLICAS, SCRIPT_DIRECTORY, forward_connections, get_balance, get_path, put_balance

IS_FAR = "--far" in sys.argv and not IS_CONTROL
IS_SLOW = "--slow" in sys.argv and not IS_CONTROL


def check_results() -> tuple[bool, str]:
    for directory in ("examples", "api"):
        shutil.copytree(directory, get_path("project", directory))
    node_directory = get_path("project", "examples", "node")
    if not os.path.exists(os.path.join(node_directory, "node_modules")):
        subprocess.run(["npm", "ci"], cwd=node_directory, check=True, capture_output=True)
    caller_path = shutil.copy(os.path.join(SCRIPT_DIRECTORY, "k14_stream_caller.js"), node_directory)
    ports, nodes = start_cluster(5, init_flags=FIVE_REPLICAS)
    put_balance(ports[1], "account/1", 0)
    target_port = BASE_PORT + 10 if IS_FAR else ports[0]
    if IS_FAR:
        forward_connections(socket.create_server(("127.0.0.1", target_port)), ports[0], 0.4)

    behavior = ["close" if IS_CONTROL or IS_FAR or IS_SLOW else "ignore", "20" if IS_SLOW else "2"]
    caller = subprocess.Popen(["node", caller_path, format_address(target_port), format_address(ports[1]), *behavior],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=ENVIRONMENT)
    processes.append(caller)
    if not wait_until(lambda: get_balance(ports[1], "account/1") > 4000, 12):
        raise RuntimeError("the stream has applied fewer than 4000 Adds")
    stop_processes(nodes[:1], signal.SIGTERM)
    counts = json.loads(caller.stdout.readline())
    applied_count = get_balance(ports[1], "account/1")
    caller.communicate(timeout=30)
    print(f"status: {counts['status']}\nafter the resend, {counts['sentCount']} Adds have left a balance of {get_balance(ports[1], 'account/1')}")
    return applied_count == counts["resultCount"], f"{applied_count - counts['resultCount']} of {applied_count} applied Adds got no result"


run_scenario(check_results)
