#!/usr/bin/env python3
"""After one node crashes while it saves the first cluster map, every repeat of `init` fails.

The script kills n1 when inotify reports its temporary map file. That race can be lost, so it makes up to MAX_ATTEMPTS attempts, each
with new directories. With --control it kills n1 once the map has its final name.
"""

import ctypes
import os
import select
import subprocess
import time

from common import BASE_PORT, BINARY, IS_CONTROL, WORK_DIRECTORY, format_address, run_cli, run_scenario, start_node, start_process, stop_processes, wait_for_status

MAX_ATTEMPTS = 40
IN_MOVED_TO = 0x80
IN_CREATE = 0x100
LIBC = ctypes.CDLL(None)


def kill_at_event(node: subprocess.Popen, descriptor: int, file_name_prefix: bytes) -> None:
    while select.select([descriptor], [], [], 10)[0]:
        if file_name_prefix in os.read(descriptor, 65536):
            stop_processes([node])
            return
    raise RuntimeError(f"no inotify event for {file_name_prefix} within 10 s")


def check_repeated_init() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(5)]
    init_arguments = ("init", *map(format_address, ports), "--shards", "8", "--replicas", "5")
    for attempt in range(MAX_ATTEMPTS):
        nodes = [start_node(f"n{index + 1}", port, directory=f"attempt{attempt}-n{index + 1}") for index, port in enumerate(ports)]
        wait_for_status(ports, "/healthz")
        time.sleep(0.3)  # the first log segment also has a temporary name
        directory = f"attempt{attempt}-n1"
        descriptor = LIBC.inotify_init()
        LIBC.inotify_add_watch(descriptor, os.path.join(WORK_DIRECTORY, directory).encode(), IN_MOVED_TO if IS_CONTROL else IN_CREATE)
        first_init = start_process("init", [BINARY, *init_arguments, "--endpoints", ",".join(map(format_address, ports))])
        kill_at_event(nodes[0], descriptor, b"cluster-map" if IS_CONTROL else b"temporary-")
        os.close(descriptor)
        stop_processes([first_init])
        if os.path.exists(os.path.join(WORK_DIRECTORY, directory, "cluster-map")) != IS_CONTROL:
            stop_processes(nodes)
            continue

        start_node("n1", ports[0], directory=directory)
        wait_for_status(ports, "/healthz")
        results = [run_cli(ports, *init_arguments) for _ in range(3)]
        print(results[-1][1])
        return results[-1][0] == 0, f"three repeats of init exited with {[exit_code for exit_code, _ in results]}"
    raise RuntimeError(f"n1 saved its map before the kill in all {MAX_ATTEMPTS} attempts")


run_scenario(check_repeated_init)
