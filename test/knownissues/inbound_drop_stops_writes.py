#!/usr/bin/env python3
"""Writes complete while one of five nodes is faulty.

A TCP relay in front of n1 stops forwarding, as a firewall that drops the packets to a port does. The connections that n1 dials still work.
The control pauses n1 instead, which is the more severe fault.
"""

import json
import signal
import socket
import threading
import time

from common import BASE_PORT, IS_CONTROL, call_method, create_request_id, format_address, run_cli, run_scenario, send_request, start_node, wait_for_status

MAX_OUTAGE_S = 10
is_dropping = threading.Event()


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            if not is_dropping.is_set():
                destination.sendall(data)
        if not is_dropping.is_set():
            destination.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def run_relay(listener: socket.socket, target_port: int) -> None:
    while True:
        caller, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            caller.close()
            continue
        for source, destination in ((caller, server), (server, caller)):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy_bytes, args=(source, destination), daemon=True).start()


def add_to_balance(port: int, key: str) -> dict:
    return call_method(port, "Add", {"key": key, "delta": 1, "create": True, "request_id": create_request_id()})


def check_progress() -> tuple[bool, str]:
    ports, listen_port = [BASE_PORT + index for index in range(5)], BASE_PORT + 10
    threading.Thread(target=run_relay, args=(socket.create_server(("127.0.0.1", ports[0])), listen_port), daemon=True).start()
    relayed_node = start_node("n1", listen_port, "--advertise-address", format_address(ports[0]))
    for index in range(1, 5):
        start_node(f"n{index + 1}", ports[index])
    wait_for_status(ports, "/healthz")
    exit_code, output = run_cli(ports, "init", *map(format_address, ports), "--shards", "16", "--replicas", "5")
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
    wait_for_status(ports, "/readyz")
    gateway = ports[1]
    key = next(key for key in (f"account/{index}" for index in range(200))
               if json.loads(send_request(gateway, "/wqkv.v1.Admin/ShowShard", {"key": key})[1]).get("leader") == "n1")
    if not add_to_balance(gateway, key).get("applied"):
        raise RuntimeError(f"an Add to {key} fails before the fault")

    if IS_CONTROL:
        relayed_node.send_signal(signal.SIGSTOP)
    else:
        is_dropping.set()
    start_time, codes = time.monotonic(), []
    while "code" in (response := add_to_balance(gateway, key)) and time.monotonic() - start_time < 60:
        codes.append(response["code"])
    outage_s = time.monotonic() - start_time
    return outage_s < MAX_OUTAGE_S, f"writes to a shard that n1 led failed for {outage_s:.1f} s, with {codes}"


run_scenario(check_progress)
