#!/usr/bin/env python3
"""N5 dies between the two steps of the version raise. The cluster stays at version 2, and no node can go back.

Needs WQKV_OLD (commit 8f30b3f). A TCP forwarder before n5 kills it at the request to require version 3.
--control kills n5 before its upgrade instead.
"""

import os
import signal
import socket
import subprocess
import threading
import time
from typing import Callable

from common import BASE_PORT, ENVIRONMENT, IS_CONTROL, WORK_DIRECTORY, format_address, run_cli, run_scenario, send_request, start_node, stop_processes, wait_for_status, wait_until
from outage_helpers import get_cluster_status, get_name

OLD_BINARY = os.path.abspath(os.environ["WQKV_OLD"])


def start_forwarder(port: int, target_port: int, on_version_request: Callable[[], None]) -> None:
    def copy_bytes(source: socket.socket, target: socket.socket) -> None:
        try:
            while data := source.recv(65536):
                if b"require-version" in data:
                    on_version_request()
                    break
                target.sendall(data)
        except OSError:
            pass
        for end in (source, target):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def accept_connections(listener: socket.socket) -> None:
        while True:
            caller = listener.accept()[0]
            try:
                callee = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                caller.close()
                continue
            for source, target in ((caller, callee), (callee, caller)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=(source, target), daemon=True).start()
    threading.Thread(target=accept_connections, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()


def check_rollback() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(6)]
    listen_ports = [*ports[:4], BASE_PORT + 50, ports[5]]
    nodes = [start_node(get_name(port), listen_port, binary=OLD_BINARY) for port, listen_port in zip(ports, listen_ports)]
    is_killed = threading.Event()
    start_forwarder(ports[4], listen_ports[4], lambda: (nodes[4].kill(), is_killed.set()))
    wait_for_status(ports, "/healthz")
    subprocess.run([OLD_BINARY, "init", *map(format_address, ports), "--endpoints", format_address(ports[0]), "--shards", "8", "--replicas", "5"],
                   check=True, stdout=subprocess.DEVNULL, env=ENVIRONMENT)
    for index in (0, 1, 2, 3, 5, 4):
        stop_processes([nodes[index]], signal.SIGTERM)
        if index == 4 and IS_CONTROL:
            break
        nodes[index] = start_node(get_name(ports[index]), listen_ports[index])
        if index != 4:
            wait_for_status([ports[index]], "/startupz")
    if not IS_CONTROL and not is_killed.wait(30):
        raise RuntimeError("no request to require version 3 reached n5")
    time.sleep(10)
    version = get_cluster_status(ports[0])["protocol_version"]
    print("\n".join(line for line in run_cli(ports[:1], "status")[1].splitlines() if "version" in line))
    if version == 3:
        return True, "the raise has finished without n5"
    stop_processes([nodes[0]], signal.SIGTERM)
    nodes[0] = start_node("n1", ports[0], binary=OLD_BINARY)
    is_started = wait_until(lambda: nodes[0].poll() is not None or send_request(ports[0], "/startupz")[0] == 200, 20) and nodes[0].poll() is None
    if not is_started:
        with open(os.path.join(WORK_DIRECTORY, "n1.log")) as log_file:
            print(log_file.read().splitlines()[-1])
        start_node("n1", ports[0])
        print("node remove n5:", run_cli(ports[1:4], "node", "remove", "n5")[0], "raised afterwards:",
              wait_until(lambda: get_cluster_status(ports[1])["protocol_version"] == 3, 10))
    return is_started, f"status shows protocol version {version}; the old binary starts on n1: {is_started}"


run_scenario(check_rollback)
