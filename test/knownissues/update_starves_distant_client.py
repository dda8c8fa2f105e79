#!/usr/bin/env python3
"""A process whose round trip to the leader is 20 ms must get its Updates committed beside a nearer process.

Each node is reached through a TCP proxy. The proxy delays the responses on the client sessions that open
before the near process starts. No node has a fault. --control uses a delay of 2 ms.
"""

import asyncio
import json
import os
import subprocess
import threading
import time

from common import BASE_PORT, IS_CONTROL, WORK_DIRECTORY, format_address, run_cli, run_scenario, start_node, start_process, wait_for_status

DELAY_S = 0.002 if IS_CONTROL else 0.02
NODE_PORT_OFFSET = 20
NEAR_START_S = 4
DURATION_S = 25
is_near_started = threading.Event()


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float) -> None:
    try:
        while data := await reader.read(1 << 16):
            if delay_s:
                asyncio.get_running_loop().call_later(delay_s, writer.write, data)
            else:
                writer.write(data)
    except OSError:
        pass
    writer.close()


async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        header = await reader.read(4096)
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] + NODE_PORT_OFFSET)
    except OSError:
        writer.close()
        return
    is_distant = not is_near_started.is_set() and header.startswith(b"GET /session") and b"Wqkv-Caller" not in header
    node_writer.write(header)
    await asyncio.gather(copy_stream(reader, node_writer, 0), copy_stream(node_reader, writer, DELAY_S if is_distant else 0))


async def serve_proxies(ports: list[int]) -> None:
    for port in ports:
        await asyncio.start_server(forward_connection, "127.0.0.1", port)
    await asyncio.sleep(300)


def check_distant_client() -> tuple[bool, str]:
    load_binary = os.path.join(WORK_DIRECTORY, "update_load")
    subprocess.run(["go", "build", "-o", load_binary, os.path.join(os.path.dirname(os.path.realpath(__file__)), "update_load.go")], check=True)
    ports = [BASE_PORT + index for index in range(7)]
    threading.Thread(target=lambda: asyncio.run(serve_proxies(ports)), daemon=True).start()
    for index, port in enumerate(ports):
        start_node(f"n{index + 1}", port + NODE_PORT_OFFSET, "--advertise-address", format_address(port))
    wait_for_status(ports, "/healthz")
    exit_code, output = run_cli(ports, "init", *map(format_address, ports), "--shards", "2")
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
    wait_for_status(ports, "/readyz")
    command = [load_binary, "-endpoints", ",".join(map(format_address, ports))]
    loads = {"distant": start_process("distant", [*command, "-rate", "20", "-duration", f"{DURATION_S}s"])}
    time.sleep(NEAR_START_S)
    is_near_started.set()
    loads["near"] = start_process("near", [*command, "-rate", "300", "-duration", f"{DURATION_S - NEAR_START_S}s"])
    failure_counts = {}
    for name, load in loads.items():
        if load.wait(DURATION_S + 30) != 0:
            raise RuntimeError(f"the {name} process exited with {load.returncode}")
        with open(os.path.join(WORK_DIRECTORY, name + ".log")) as log_file:
            rows = [json.loads(line) for line in log_file]
        print(name, "successes per second:", *(row["successes"] for row in rows))
        print(name, "failures per second: ", *(row["failures"] for row in rows))
        failure_counts[name] = sum(row["failures"] for row in rows)
    return not any(failure_counts.values()), f"Updates that timed out on a healthy cluster, with a delay of {DELAY_S * 1000:.0f} ms: {failure_counts}"


run_scenario(check_distant_client)
