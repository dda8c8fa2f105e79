#!/usr/bin/env python3
"""With 8 of 15 nodes dead, all survivors fail /readyz, so examples/haproxy.cfg passes no call to the shards that serve.

Needs haproxy. --control kills 7 nodes.
"""

import collections
import os
import time

from common import BASE_PORT, IS_CONTROL, WORK_DIRECTORY, format_address, run_scenario, send_request, start_cluster, start_process, stop_processes
from outage_helpers import count_write_outcomes, find_shard_keys, get_name, wait_for_writes


def check_balancer() -> tuple[bool, str]:
    ports, nodes = start_cluster(15, init_flags=("--shards", "32", "--cell-size", "15"))
    keys = list(find_shard_keys(ports[0], 32).values())
    balancer_port, config_path = BASE_PORT + 20, os.path.join(WORK_DIRECTORY, "haproxy.cfg")
    with open("examples/haproxy.cfg") as example, open(config_path, "w") as config:
        config.writelines(line.replace("127.0.0.1:7380", format_address(balancer_port)) for line in example if not line.strip().startswith("server "))
        config.writelines(f"    server {get_name(port)} {format_address(port)}\n" for port in ports)
    start_process("haproxy", ["haproxy", "-db", "-f", config_path])
    if not wait_for_writes(balancer_port, keys, 20)[0]:
        raise RuntimeError("writes through haproxy fail before the kills")
    survivor_count = 8 if IS_CONTROL else 7
    stop_processes(nodes[survivor_count:])
    time.sleep(20)
    readiness = [send_request(port, "/readyz") for port in ports[:survivor_count]]
    print("/readyz:", collections.Counter((status, text.strip()) for status, text in readiness))
    direct, balanced = count_write_outcomes(ports[0], keys), count_write_outcomes(balancer_port, keys)
    if direct["applied"] == 0:
        raise RuntimeError("no shard has kept a write quorum")
    return balanced["applied"] > 0, f"writes to 32 shards, directly to n1: {dict(direct)}; through haproxy: {dict(balanced)}"


run_scenario(check_balancer)
