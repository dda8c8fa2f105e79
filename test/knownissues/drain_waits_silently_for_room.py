#!/usr/bin/env python3
"""`node drain` waits without end and without a reason for a healthy successor that has no room for the shard.

The only data shard has 60 MB, and the only node without a replica of it has --memory-limit 64MiB. --control gives it 1GiB.
"""

import base64
import re
import signal
import time

from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, run_cli, run_scenario, start_cluster, start_node, stop_processes, wait_until
from outage_helpers import call_admin, get_name, get_votes, wait_for_settled_cluster


def check_drain() -> tuple[bool, str]:
    ports, nodes = start_cluster(6, init_flags=("--shards", "1", "--replicas", "5"))
    members = get_votes(call_admin(ports[0], "ShowShard", {"shard": 1}))
    spare_port = next(port for port in ports if get_name(port) not in members)
    spare_name, member_ports = get_name(spare_port), [port for port in ports if port != spare_port]
    stop_processes([nodes[spare_port - BASE_PORT]], signal.SIGTERM)
    start_node(spare_name, spare_port, "--memory-limit", "1GiB" if IS_CONTROL else "64MiB")
    value = base64.b64encode(b"x" * 60000).decode()
    for index in range(1000):
        body = {"key": f"large/{index}", "binary_value": value, "overwrite": True, "request_id": create_request_id()}
        if not wait_until(lambda: call_method(member_ports[0], "Put", body).get("applied"), 20):
            raise RuntimeError(f"cannot write large/{index}")
    wait_for_settled_cluster(member_ports[0])
    start_time = time.monotonic()
    exit_code, output = run_cli(member_ports, "node", "drain", get_name(member_ports[-1]), timeout_s=45)
    print(output[-600:])
    print(run_cli(member_ports, "status")[1])
    has_reason = re.search(rf"{spare_name}|room|memory|space|fit", output) is not None
    return exit_code == 0 or has_reason, (f"node drain: exit code {exit_code} (124: still waiting) after {time.monotonic() - start_time:.0f} s; "
                                          f"last line: {output.splitlines()[-1]!r}")


run_scenario(check_drain)
