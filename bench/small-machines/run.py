#!/usr/bin/env python3
"""Measures one cell of a 300-machine cluster at its peak, on loopback: nine nodes in three zones, with TLS, 2,500 operations/s
each and 100 clients. Prints CPU time, packets and wake-ups per operation as one JSON line. Needs Linux, ss and about eight cores."""

import argparse
import contextlib
import json
import re
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ZONE_COUNT = 3
CELL_SIZE = 9
SHARDS_PER_NODE = 8
# The default capacities of machines with 1, 2 and 4 CPUs.
MIXED_CAPACITIES = (1, 3, 7)
COUNTER_NAMES = {"flush_duration_seconds_count": "flushes", "flush_duration_seconds_sum": "flush_seconds", "elections_total": "elections"}

# Rates maps the name of a counter to its increase per second.
Rates = dict[str, float]


@contextlib.contextmanager
def start_process(command: list[Any], **options: Any) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_thread_counters(pid: int) -> Counter:
    counters = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            counters["cpu_us"] += int((thread / "schedstat").read_text().split()[0]) / 1000
            counters["wake_ups"] += int((thread / "status").read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])
    return counters


class Cluster:
    """The nodes of one run. They end with processes."""

    def __init__(self, options: argparse.Namespace, directory: Path, processes: contextlib.ExitStack) -> None:
        self.certificates = directory / "certs"
        self.ports = range(options.base_port, options.base_port + options.nodes)
        names = [f"--node=n{index}=127.0.0.1" for index in range(options.nodes)]
        subprocess.run([options.binary, "certs", "--dir", self.certificates, "--client", "admin=admin", *names], check=True, capture_output=True)
        self.pids = []
        for index, port in enumerate(self.ports):
            capacity = MIXED_CAPACITIES[-1 - index // ZONE_COUNT % len(MIXED_CAPACITIES)] if options.hardware == "mixed" else MIXED_CAPACITIES[1]
            command = [
                options.binary, "server", "--name", f"n{index}", "--data-dir", directory / f"n{index}", "--listen", f"127.0.0.1:{port}",
                "--zone", f"z{index % ZONE_COUNT}", "--capacity", capacity, "--max-procs", 2, "--memory-limit", "2GiB",
                "--runtime-dir", options.runtime_directory, *self.build_tls_flags(f"n{index}"),
            ]
            log = processes.enter_context((directory / f"n{index}.log").open("w"))
            self.pids.append(processes.enter_context(start_process(command, stdout=log, stderr=log)).pid)
        addresses = [f"127.0.0.1:{port}" for port in self.ports]
        # Another server on one of these ports would fail the TLS handshake.
        subprocess.run([options.binary, "init", *addresses, f"--shards={SHARDS_PER_NODE * options.nodes}", f"--cell-size={CELL_SIZE}",
                        *self.build_tls_flags("admin")], check=True, capture_output=True)
        context = ssl.create_default_context(cafile=self.certificates / "ca.crt")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(self.certificates / "admin.crt", self.certificates / "admin.key")
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))

    def build_tls_flags(self, name: str) -> list[str]:
        return [f"--tls-ca={self.certificates}/ca.crt", f"--tls-cert={self.certificates}/{name}.crt", f"--tls-key={self.certificates}/{name}.key"]

    def fetch_metrics(self) -> list[dict[str, float]]:
        """Return each node's series that have no labels."""
        pages = (self.opener.open(f"https://127.0.0.1:{port}/metrics", timeout=10).read().decode() for port in self.ports)
        return [{name: float(value) for name, value in re.findall(r"^wqkv_(\w+) (\S+)$", page, re.MULTILINE)} for page in pages]

    def count_events(self) -> Counter:
        pages = self.fetch_metrics()
        return Counter({name: sum(page[series] for page in pages) for series, name in COUNTER_NAMES.items()})

    def count_cpu(self) -> Counter:
        per_node = list(map(read_thread_counters, self.pids))
        return sum(per_node, Counter({f"node_{index}": counters["cpu_us"] for index, counters in enumerate(per_node)}))

    def count_segments(self) -> Counter:
        """Count the data segments and pure acknowledgements that the sockets have sent, on clients' and on peers' connections."""
        selection = " or ".join(f"( {end} >= :{self.ports[0]} and {end} <= :{self.ports[-1]} )" for end in ("sport", "dport"))
        node_inodes = set()
        for pid in self.pids:
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    node_inodes.add(str(descriptor.readlink()))
        sockets = {}
        for line in subprocess.check_output(["ss", "-HOtine", "state", "established", selection], text=True).splitlines():
            sockets[tuple(line.split()[2:4])] = Counter({name: int(value) for name, value in re.findall(r" (segs_out|data_segs_out|ino):(\d+)", line)})
        node_ends = {ends for ends, fields in sockets.items() if f"socket:[{fields['ino']}]" in node_inodes}
        counters = Counter()
        for ends, fields in sockets.items():
            kind = "peer" if ends in node_ends and ends[::-1] in node_ends else "client"
            counters[kind + "_data"] += fields["data_segs_out"]
            counters[kind + "_acks"] += fields["segs_out"] - fields["data_segs_out"]
        return counters


def take_sample(cluster: Cluster, generator_pid: int) -> list[tuple[float, Counter]]:
    """Read each group of counters, with the time at which it was read."""
    def count_generator_cpu() -> Counter:
        return Counter(client_cpu_us=read_thread_counters(generator_pid)["cpu_us"])

    sample = []
    for count in (cluster.count_cpu, count_generator_cpu, cluster.count_segments, cluster.count_events):
        start_time, counters = time.monotonic(), count()
        sample.append(((start_time + time.monotonic()) / 2, counters))
    return sample


def run_load(options: argparse.Namespace, cluster: Cluster) -> tuple[dict[str, Any], Rates]:
    """Return the generator's report, and the rates between its first second and its last but one."""
    command = [
        options.generator or options.binary, "bench", "--json", "--endpoints", f"https://127.0.0.1:{cluster.ports[0]}", "--keys", 300_000, "--clients", options.clients,
        "--rate", options.node_rate * options.nodes, "--warm-up", "2s", "--duration", f"{options.seconds}s", *cluster.build_tls_flags("admin"),
    ]
    samples = []
    with tempfile.TemporaryFile() as output, start_process(command, stdout=output, stderr=subprocess.PIPE) as generator:
        line = ""
        for line in generator.stderr:
            match = re.match(r"\s*(\d+)s ", line)
            if match and int(match[1]) in (1, options.seconds - 1):
                samples.append(take_sample(cluster, generator.pid))
            if match and int(match[1]) == 1 and options.at_start:
                environment = ["env", f"NODE_PIDS={' '.join(map(str, cluster.pids))}", f"GENERATOR_PID={generator.pid}"]
                subprocess.run([*environment, "bash", "-c", f"({options.at_start}) &"], check=True)
        if generator.wait() != 0:
            raise RuntimeError(f"wqkv bench exited with {generator.returncode}: {line}")
        output.seek(0)
        report = json.load(output)
    return report, {name: (last[name] - first[name]) / (end - start) for (start, first), (end, last) in zip(*samples) for name in last}


def summarize_run(report: dict[str, Any], rates: Rates, cluster: Cluster) -> dict[str, Any]:
    packet_names = ("client_data", "client_acks", "peer_data", "peer_acks")
    rates["packets"] = sum(rates[name] for name in packet_names)
    summary = {name: float(f"{rates[name] / report['ops_per_second']:.3g}") for name in ("cpu_us", "packets", *packet_names, "wake_ups", "flushes", "client_cpu_us")}
    return summary | {
        "flush_ms": round(1000 * rates["flush_seconds"] / rates["flushes"], 2),
        "elections_per_second": round(rates["elections"], 1),
        "node_cores": [round(rates[f"node_{index}"] / 1e6, 2) for index in range(len(cluster.pids))],
        "leaders": [round(page["leaders"]) for page in cluster.fetch_metrics()],
        **{kind + "_ms": [round(report[kind][name], 1) for name in ("p50_ms", "p99_ms", "p999_ms")] for kind in ("read", "write")},
        "failed": report["failed"], "verified": report["verified"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the output of build.sh")
    parser.add_argument("--generator", help="the binary that sends the load, if that of the nodes lacks bench --clients")
    parser.add_argument("--hardware", choices=("mixed", "equal"), default="mixed", help="mixed: the capacities of 4, 2 and 1 CPUs in each zone")
    parser.add_argument("--nodes", type=int, default=CELL_SIZE, help="several cells have shards that are hot beside an average node")
    parser.add_argument("--clients", type=int, default=100)
    parser.add_argument("--node-rate", type=int, default=2500, help="operations per second and node")
    parser.add_argument("--seconds", type=int, default=8, help="at least 3")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--at-start", help="a shell command to start with the measurement, such as a profiler or a fault; it gets NODE_PIDS and GENERATOR_PID")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory(dir="/dev/shm") as options.runtime_directory, contextlib.ExitStack() as processes:
        cluster = Cluster(options, Path(directory), processes)
        print(json.dumps(summarize_run(*run_load(options, cluster), cluster), separators=(",", ":")))


if __name__ == "__main__":
    main()
