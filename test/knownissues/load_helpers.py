"""Helpers that run phased_load.go against a cluster and read the nodes' metrics."""

import collections
import concurrent.futures
import json
import os
import re
import subprocess
from typing import Any, Callable, Sequence

from common import BINARY, ENVIRONMENT, format_address, processes, send_request

ALL_CPUS = sorted(os.sched_getaffinity(0))


def start_on_cpus(cpus: Sequence[int], start: Callable[[], Any]) -> Any:
    """Call start, whose child processes then run only on cpus."""
    os.sched_setaffinity(0, cpus)
    try:
        return start()
    finally:
        os.sched_setaffinity(0, ALL_CPUS)


def start_load(program: str, ports: Sequence[int], cpus: Sequence[int], *flags: str) -> subprocess.Popen:
    command = [program, "-endpoints", ",".join(map(format_address, ports[:3])), *flags]
    process = start_on_cpus(cpus, lambda: subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=ENVIRONMENT))
    processes.append(process)
    return process


def read_node_metrics(port: int) -> dict[str, float]:
    status, text = send_request(port, "/metrics", timeout_s=2)
    lines = [line.rsplit(" ", 1) for line in text.splitlines() if status == 200 and not line.startswith("#") and "_bucket" not in line]
    return {name: float(value) for name, value in lines}


def sum_metrics(ports: Sequence[int]) -> collections.Counter:
    """Return each series, and each metric without its labels, summed over the nodes that answer."""
    totals: collections.Counter = collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        for metrics in pool.map(read_node_metrics, ports):
            for name, value in metrics.items():
                totals[name] += value
                if "{" in name:
                    totals[re.sub(r"\{.*", "", name)] += value
    return totals


def format_row(row: dict) -> str:
    if "second" not in row:
        return json.dumps(row)
    return "second {second:3}: sent {sent:6} ok {ok:6} open {open:6} p50 {p50_ms:4} ms p99 {p99_ms:4} ms {failures}".format(**row)


def collect_rows(load: subprocess.Popen, on_second: Callable[[int], None] = lambda second: None) -> list[dict]:
    """Print and return the load's output. on_second runs after each second's row."""
    rows = []
    for line in load.stdout:
        rows.append(json.loads(line))
        print(format_row(rows[-1]), flush=True)
        if "second" in rows[-1]:
            on_second(rows[-1]["second"])
    if load.wait() != 0:
        raise RuntimeError(f"the load program exited with {load.returncode}")
    return rows


def compute_mean(rows: Sequence[dict], field: str, first_second: int, last_second: int) -> float:
    values = [row[field] for row in rows if first_second <= row.get("second", -1) <= last_second]
    return sum(values) / (last_second - first_second + 1)


def start_bench(ports: Sequence[int], *flags: str) -> subprocess.Popen:
    command = [BINARY, "bench", "--json", "--endpoints", ",".join(map(format_address, ports)), *flags]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=ENVIRONMENT)
    processes.append(process)
    return process


def read_bench_report(bench: subprocess.Popen) -> dict:
    return json.loads(bench.communicate()[0])
