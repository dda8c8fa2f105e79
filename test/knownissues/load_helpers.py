"""Helpers that run `wqkv bench` against a cluster."""

import json
import subprocess
from typing import Sequence

from common import BINARY, ENVIRONMENT, format_address, processes


def start_bench(ports: Sequence[int], *flags: str) -> subprocess.Popen:
    command = [BINARY, "bench", "--json", "--endpoints", ",".join(map(format_address, ports)), *flags]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=ENVIRONMENT)
    processes.append(process)
    return process


def read_bench_report(bench: subprocess.Popen) -> dict:
    return json.loads(bench.communicate()[0])
