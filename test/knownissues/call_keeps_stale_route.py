#!/usr/bin/env python3
"""With one live endpoint and a healthy shard, a call of a long-lived Go client must complete.

Five of ten nodes are removed and stopped while the client is idle. The client then reads a key whose replicas were
all on those nodes. --control first makes a short call, so that the client has the new map before the checked one starts.
"""

import json
import signal

from common import IS_CONTROL, run_cli, run_scenario, start_cluster, stop_processes, wait_until
from go_client import GoClient, build_driver

KEY = "account/1"
CALL_TIMEOUT_MS = 20_000


def check_first_call() -> tuple[bool, str]:
    build_driver()
    ports, nodes = start_cluster(10, init_flags=("--shards", "8", "--replicas", "5"))
    client = GoClient(ports)
    if client.call_method("add", KEY, amount=100)["error_class"]:
        raise RuntimeError("the first write failed")
    exit_code, output = run_cli(ports, "shard", "show", "--key", KEY, "--json")
    if exit_code != 0:
        raise RuntimeError(f"shard show exited with {exit_code}: {output}")
    removed_indexes = [int(member["node"][1:]) - 1 for member in json.loads(output)["members"]]
    live_ports = [port for index, port in enumerate(ports) if index not in removed_indexes]
    for index in removed_indexes:
        exit_code, output = run_cli(live_ports, "node", "remove", f"n{index + 1}", timeout_s=90)
        if exit_code != 0:
            raise RuntimeError(f"node remove exited with {exit_code}: {output}")
        stop_processes([nodes[index]], signal.SIGTERM)
    if not wait_until(lambda: run_cli(live_ports, "status", "--check")[0] == 0, 30):
        raise RuntimeError("status --check fails after the removals")
    if IS_CONTROL:
        client.call_method("get", KEY, timeout_ms=500)
    first = client.call_method("get", KEY, timeout_ms=CALL_TIMEOUT_MS)
    second = client.call_method("get", KEY, timeout_ms=CALL_TIMEOUT_MS)
    print("first call:", first, "\nsecond call:", second)
    return first["value"] == "100", (f"with 5 live endpoints the first Get returned {first['error_class'] or first['value']} after {first['elapsed_ms']} ms, "
                                     f"and the next {second['error_class'] or second['value']} after {second['elapsed_ms']} ms")


run_scenario(check_first_call)
