"""Simulated reboots."""

import subprocess
from typing import Sequence

from outage_helpers import find_marker_path, get_name, simulate_reboot
from common import run_cli, stop_processes, wait_for_status


def power_off(ports: Sequence[int], nodes: Sequence[subprocess.Popen]) -> None:
    marker_paths = [find_marker_path(node) for node in nodes]
    stop_processes(nodes)
    for port, marker_path in zip(ports, marker_paths):
        simulate_reboot(get_name(port), marker_path)


def trust_disks(ports: Sequence[int]) -> None:
    """Let the rebooted nodes serve without the dead ones."""
    wait_for_status(ports, "/healthz", 60)
    exit_code, output = run_cli(ports[:1], "recover", "trust-disks", "--fenced", ",".join(map(get_name, ports)))
    print(f"trust-disks exited with {exit_code}: {output}")
