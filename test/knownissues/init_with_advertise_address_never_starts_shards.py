#!/usr/bin/env python3
"""An init that meets a short network fault can be repeated, and ends with all shards serving.

Nine nodes advertise a DNS name, and init names them by IP address. TCP relays in front of three nodes close their connections
for 4 s from the first delivery of the map. With --control the nodes advertise the address that init has.
"""

import socket
import threading
import time

from cluster_helpers import add_one, get_name, run_parallel
from common import BASE_PORT, IS_CONTROL, format_address, run_cli, run_scenario, start_node, wait_for_status, wait_until

FAULT_DURATION_S = 4
# n2, n3 and n6 are a majority of some data shards, and no members of the system shard.
RELAYED_INDEXES = (1, 2, 5)
fault_start_times: list[float] = []


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            if (b"InstallMap" in data or b"/peer/" in data) and not fault_start_times:
                fault_start_times.append(time.monotonic())
            if fault_start_times and time.monotonic() < fault_start_times[0] + FAULT_DURATION_S:
                break
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)
        source.shutdown(socket.SHUT_RDWR)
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


def check_init() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(9)]
    for index, port in enumerate(ports):
        listen_port = port + 20 if index in RELAYED_INDEXES else port
        if listen_port != port:
            threading.Thread(target=run_relay, args=(socket.create_server(("127.0.0.1", port)), listen_port), daemon=True).start()
        start_node(get_name(port), listen_port, "--advertise-address", format_address(port) if IS_CONTROL else f"localhost:{port}")
    wait_for_status(ports, "/healthz")
    for _ in range(2):
        exit_code, output = run_cli(ports, "init", *map(format_address, ports), "--replicas", "5", "--start-timeout", "20s", timeout_s=60)
        print("init:", exit_code, output[-300:])
        time.sleep(5)
    if not fault_start_times:
        raise RuntimeError("no relay has seen an InstallMap or a peer request")
    wait_until(lambda: run_cli(ports[:1], "status", "--check")[0] == 0, 20)
    responses = run_parallel(lambda index: add_one(ports[0], f"account/{index}"), range(200))
    failures = [response["message"] for response in responses if "code" in response]
    print(failures[:1], [line[:200] for line in run_cli(ports[:1], "status")[1].splitlines() if line.startswith("Shards not")])
    return not failures, f"the repeated init exits with {exit_code}, and {len(failures)} of {len(responses)} Adds fail after the fault; expected 0"


run_scenario(check_init)
