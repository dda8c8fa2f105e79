#!/usr/bin/env python3
"""A DNS outage fails /readyz on every node, although all connections are open and every node serves.

The cluster is created with DNS names, and both DNS servers then answer SERVFAIL for 20 s. If haproxy is installed, writes also go
through examples/haproxy.cfg. With --control the DNS servers keep answering.
"""

import os
import shutil
import time
from typing import Sequence

from dns_fixture import NODE_COUNT, add_one, start_dns_servers, start_named_cluster
from common import BASE_PORT, IS_CONTROL, WORK_DIRECTORY, run_scenario, send_request, start_process, wait_for_status

OUTAGE_S = 20


def start_balancer(port: int, node_ports: Sequence[int]) -> None:
    with open("examples/haproxy.cfg") as example_file:
        config = example_file.read().replace(":7380", f":{port}")
    for index, node_port in enumerate(node_ports):
        config = config.replace(f":{7400 + index}\n", f":{node_port}\n")
    path = os.path.join(WORK_DIRECTORY, "haproxy.cfg")
    with open(path, "w") as config_file:
        config_file.write(config + "global\n    maxconn 100\n    nbthread 1\n")
    start_process("haproxy", ["haproxy", "-db", "-f", path])
    wait_for_status([port], "/healthz")


def check_readiness() -> tuple[bool, str]:
    dns_servers = start_dns_servers()
    ports, _ = start_named_cluster()
    balancer_port = BASE_PORT + NODE_COUNT if shutil.which("haproxy") else None
    if balancer_port:
        start_balancer(balancer_port, ports)

    for server in dns_servers:
        server.returns_failure = not IS_CONTROL
    started_at = time.monotonic()
    round_count = direct_failure_count = balanced_failure_count = 0
    none_ready_times = []
    while time.monotonic() - started_at < OUTAGE_S:
        round_count += 1
        direct_failure_count += not add_one(ports[round_count % NODE_COUNT], round_count)
        balanced_failure_count += balancer_port is not None and not add_one(balancer_port, round_count)
        responses = [send_request(port, "/readyz") for port in ports]
        if all(status != 200 for status, _ in responses):
            none_ready_times.append(time.monotonic() - started_at)
        time.sleep(0.1)
    print("/readyz of n1:", responses[0])
    readiness = f"no node was ready from {none_ready_times[0]:.1f} s to {none_ready_times[-1]:.1f} s" if none_ready_times else "a node was always ready"
    return not none_ready_times, (f"{readiness}; of {round_count} Adds each, {direct_failure_count} failed at a node and "
                                  f"{balanced_failure_count if balancer_port else 'not run'} through haproxy")


run_scenario(check_readiness)
