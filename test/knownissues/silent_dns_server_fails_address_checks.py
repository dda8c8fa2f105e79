#!/usr/bin/env python3
"""While the first of two DNS servers is silent, a restarted node does not pass /startupz, although every name resolves.

The system resolver asks the second server after 5 s, and a dial ends after 2 s. With --control both DNS servers answer.
"""

import json
import signal
import socket
import time

from dns_fixture import NODE_COUNT, format_host_name, start_dns_servers, start_named_cluster, start_named_node
from common import IS_CONTROL, run_scenario, send_request, stop_processes, wait_until

TIMEOUT_S = 45


def check_restart() -> tuple[bool, str]:
    dns_servers = start_dns_servers()
    ports, nodes = start_named_cluster()
    dns_servers[0].drops_queries = not IS_CONTROL
    started_at = time.monotonic()
    socket.create_connection((format_host_name(0), ports[0])).close()
    print(f"Python connects to {format_host_name(0)} in {time.monotonic() - started_at:.1f} s")

    stop_processes(nodes[-1:], signal.SIGTERM)
    start_named_node(NODE_COUNT - 1)
    has_started = wait_until(lambda: send_request(ports[-1], "/startupz")[0] == 200, TIMEOUT_S)
    print("/startupz of the restarted node:", send_request(ports[-1], "/startupz"))
    status = json.loads(send_request(ports[-1], "/wqkv.v1.Admin/GetNodeStatus", {"leaders_only": True})[1])
    ready_count = sum(send_request(port, "/readyz")[0] == 200 for port in ports)
    return has_started, (f"/startupz passed within {TIMEOUT_S} s: {has_started}; {status['recovering_count']} of {status['replica_count']} replicas "
                         f"are recovering; {ready_count} of {NODE_COUNT} nodes are ready")


run_scenario(check_restart)
