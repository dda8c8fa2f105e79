#!/usr/bin/env python3
"""One short stall of a node causes at most 4 elections.

300 virtual machines had 0.85 stalls per second, and should have at most 3 elections in that time. One node of seven
pauses for 400 ms under writes, and leads the default of eight shards. With --control it does not pause.
"""

import signal
import time

from common import BINARY, IS_CONTROL, format_address, run_scenario, send_request, start_cluster, start_process, wait_until

MAX_ELECTION_COUNT = 4


def sum_metric(ports: list[int], name: str) -> int:
    lines = [line for port in ports for line in send_request(port, "/metrics")[1].splitlines()]
    return int(sum(float(line.split()[-1]) for line in lines if line.startswith(name)))


def check_election_count() -> tuple[bool, str]:
    ports, nodes = start_cluster(7, init_flags=("--shards", "56"))
    start_process("bench", [BINARY, "bench", "--endpoints", ",".join(map(format_address, ports)), "--keys", "1000",
                            "--rate", "1000", "--write-percent", "100", "--duration", "60s"])
    if not wait_until(lambda: sum_metric(ports, "wqkv_requests_total") > 3000, 30):
        raise RuntimeError("the nodes have answered fewer than 3000 requests after 30 s")
    initial_count = sum_metric(ports, "wqkv_elections_total")
    if not IS_CONTROL:
        nodes[2].send_signal(signal.SIGSTOP)
        time.sleep(0.4)
        nodes[2].send_signal(signal.SIGCONT)
    wait_until(lambda: sum_metric(ports, "wqkv_elections_total") - initial_count > MAX_ELECTION_COUNT, 8)
    election_count = sum_metric(ports, "wqkv_elections_total") - initial_count
    return election_count <= MAX_ELECTION_COUNT, f"{election_count} elections followed"


run_scenario(check_election_count)
