#!/usr/bin/env python3
"""`node replace` must finish if the copy of one shard takes longer than 2 minutes.

A TCP proxy limits each connection to the new node, so that the copy of a 32 MB shard takes about 140 s.
--control raises the limit so that it takes about 70 s. The script runs for up to 6 minutes.
"""

import base64
import os
import socket
import threading
import time

from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, format_address, run_cli, run_scenario, start_cluster, start_node, wait_for_status

VALUE_COUNT, VALUE_BYTES = 500, 64_000
BYTES_PER_SECOND = VALUE_COUNT * VALUE_BYTES / (70 if IS_CONTROL else 140)
TIMEOUT_S = 340
forwarded_bytes = 0


def forward_bytes(source: socket.socket, target: socket.socket, is_limited: bool) -> None:
    global forwarded_bytes
    try:
        while chunk := source.recv(16384):
            target.sendall(chunk)
            if is_limited:
                forwarded_bytes += len(chunk)
                time.sleep(len(chunk) / BYTES_PER_SECOND if len(chunk) > 2048 else 0)
    except OSError:
        pass
    for connection in (source, target):
        try:
            connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def serve_proxy(listener: socket.socket, target_port: int) -> None:
    while True:
        caller = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", target_port))
        for source, target in [(caller, node), (node, caller)]:
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=(source, target, source is caller), daemon=True).start()


def check_replace() -> tuple[bool, str]:
    ports, _ = start_cluster(6, init_flags=("--shards", "1"))
    for index in range(VALUE_COUNT):
        value = base64.b64encode(os.urandom(VALUE_BYTES)).decode()
        if not call_method(ports[0], "Put", {"key": f"key/{index}", "binary_value": value, "overwrite": True, "request_id": create_request_id()}).get("applied"):
            raise RuntimeError(f"the Put of key/{index} failed")
    node_port, proxy_port = BASE_PORT + 6, BASE_PORT + 7
    start_node("n7", node_port)
    wait_for_status([node_port], "/healthz")
    listener = socket.create_server(("127.0.0.1", proxy_port))
    threading.Thread(target=serve_proxy, args=(listener, node_port), daemon=True).start()
    started_at = time.monotonic()
    exit_code, output = run_cli(ports[:3], "node", "replace", "n6", format_address(proxy_port), timeout_s=TIMEOUT_S)
    print(output)
    print(*(line[:150] for line in run_cli(ports[:3], "status", "--events")[1].splitlines() if "n7" in line), sep="\n")
    return exit_code == 0, (f"node replace exited with {exit_code} (124: no end) after {time.monotonic() - started_at:.0f} s; "
                            f"n7 received {forwarded_bytes / 1e6:.0f} MB for a shard of {VALUE_COUNT * VALUE_BYTES / 1e6:.0f} MB")


run_scenario(check_replace)
