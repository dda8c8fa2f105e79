#!/usr/bin/env python3
"""The proxy's /readyz fails while the cluster is unreachable.

All nodes are paused. Once the proxy is unready, 1,500 Puts of 64 KiB fill its limit of unanswered requests. With --control there are 100 Puts.
"""

import base64
import json
import resource
import signal
import socket
import time

from common import BASE_PORT, BINARY, IS_CONTROL, create_request_id, format_address, run_scenario, send_request, start_cluster, start_process, wait_for_status, wait_until

PUT_COUNT = 100 if IS_CONTROL else 1500
PROXY_PORT = BASE_PORT + 10
SAMPLE_COUNT = 20
VALUE = base64.b64encode(bytes(64 << 10)).decode()


def start_put(key: str) -> socket.socket:
    body = json.dumps({"key": key, "binary_value": VALUE, "overwrite": True, "request_id": create_request_id()})
    connection = socket.create_connection(("127.0.0.1", PROXY_PORT))
    connection.sendall(f"POST /wqkv.v1.KV/Put HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    return connection


def check() -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    ports, nodes = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    start_process("proxy", [BINARY, "proxy", "--listen", format_address(PROXY_PORT), "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([PROXY_PORT], "/readyz")
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    if not wait_until(lambda: send_request(PROXY_PORT, "/readyz")[0] == 503, 20):
        raise RuntimeError("the idle proxy stays ready")
    connections = [start_put(f"account/{index}") for index in range(PUT_COUNT)]
    ready_count = 0
    for _ in range(SAMPLE_COUNT):
        ready_count += send_request(PROXY_PORT, "/readyz")[0] == 200
        time.sleep(0.5)
    return ready_count == 0, f"with all nodes paused and {len(connections)} Puts sent, /readyz returned 200 in {ready_count} of {SAMPLE_COUNT} checks"


run_scenario(check)
