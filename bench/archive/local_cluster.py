"""A temporary seven-node cluster on loopback, with the means to load, measure and restart it. Needs Linux."""

import contextlib
import dataclasses
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

NODE_COUNT = 7
REPLICA_COUNT = 6
EXIT_UNVERIFIED = 3

Report = dict[str, Any]


@dataclasses.dataclass
class Node:
    name: str
    url: str
    command: list[str]
    pid: int

    def fetch_text(self, path: str) -> str:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(self.url + path, timeout=30) as response:
            return response.read().decode()

    def is_serving(self, path: str) -> bool:
        try:
            self.fetch_text(path)
        except OSError:
            return False
        return True

    def read_metric(self, series: str) -> float:
        """Return 0 for a series that the node's release lacks."""
        match = re.search(rf"^wqkv_{re.escape(series)} (\S+)$", self.fetch_text("/metrics"), re.MULTILINE)
        return float(match[1]) if match else 0

    def measure_heap_bytes(self) -> int:
        """Return the live heap. The second collection empties the pools of buffers."""
        self.fetch_text("/debug/pprof/heap?gc=1&debug=1")
        return int(self.fetch_text("/debug/pprof/heap?gc=1&debug=1").split("# HeapAlloc = ")[1].split()[0])

    def read_peak_resident_kib(self) -> int:
        return int(Path(f"/proc/{self.pid}/status").read_text().split("VmHWM:")[1].split()[0])

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def has_exited(self) -> bool:
        try:
            # The first thread becomes a zombie before the others have released the port.
            return os.listdir(f"/proc/{self.pid}/task") == [str(self.pid)] and "\nState:\tZ" in Path(f"/proc/{self.pid}/status").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return True


def wait_until(is_done: Callable[[], bool], timeout_s: float, interval_s: float = 0.05) -> bool:
    deadline = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def print_progress(report: Report, elapsed_s: float) -> None:
    """A case that fails or is interrupted still leaves these figures."""
    writes = report.get("hot") or report["write"]
    print(
        f"{time.strftime('%M:%S')} {elapsed_s + 1:.0f} s: {writes['ops_per_second']:.0f} writes/s, p50 {writes['p50_ms']:.2f}, p99 {writes['p99_ms']:.2f} ms, "
        f"{report['cpu_cores']:.2f} cores, {report['archive_reads'] / max(writes['succeeded'], 1):.2f} reads per write, {report['failed']} failed",
        file=sys.stderr, flush=True,
    )


class Cluster:
    """generator is the binary that sends the load, which can be newer than that of the nodes."""

    def __init__(self, directory: Path, generator: str, processes: contextlib.ExitStack) -> None:
        self.directory = directory
        self.generator = generator
        self.outcome_path = directory / "outcomes.jsonl"
        self.processes = processes
        entries = json.loads((directory / "cluster.json").read_text())["nodes"]
        self.nodes = [Node(entry["id"], entry["api_url"], entry["command"], entry["pid"]) for entry in entries]

    def build_command(self, *arguments: object) -> list[str]:
        return [self.generator, *map(str, arguments), "--json", "--endpoints", ",".join(node.url for node in self.nodes)]

    def run_command(self, *arguments: object) -> Report:
        result = subprocess.run(self.build_command(*arguments), capture_output=True, text=True)
        if result.returncode not in (0, EXIT_UNVERIFIED):
            raise RuntimeError(f"wqkv {arguments} exited with {result.returncode}: {result.stderr[-500:]}")
        return json.loads(result.stdout)

    def run_load(self, *flags: object, on_second: Callable[[int], None] = lambda second: None) -> Report:
        """Run `wqkv bench` with idempotency keys, and add the servers' cpu_cores and archive_reads to its report."""
        samples = []
        earlier_read_count = self.count_archive_reads()
        if not self.outcome_path.exists():  # the first run has the oldest keys
            flags += ("--outcome-file", self.outcome_path)
        command = self.build_command("bench", "--idempotency-keys", "--history-limit", 100_000, *flags)
        with tempfile.TemporaryFile() as output, subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            line = ""
            for line in process.stderr or ():
                match = re.match(r"\s*(\d+)s ", line)
                if match:
                    samples.append((time.monotonic(), sum(node.read_cpu_seconds() for node in self.nodes)))
                    on_second(int(match[1]))
            if process.wait() not in (0, EXIT_UNVERIFIED):
                raise RuntimeError(f"wqkv bench exited with {process.returncode}: {line}")
            output.seek(0)
            report = json.load(output)
        if report["violation_count"]:
            raise RuntimeError(f"WRONG ANSWERS: {report['violations']}")
        elapsed_s, cpu_s = (last - first for first, last in zip(samples[0], samples[-1]))
        report |= {"cpu_cores": cpu_s / elapsed_s, "archive_reads": self.count_archive_reads() - earlier_read_count}
        print_progress(report, elapsed_s)
        return report

    def count_archive_reads(self) -> float:
        return sum(node.read_metric("archive_reads_total") for node in self.nodes)

    def read_max_metric(self, series: str) -> float:
        return max(node.read_metric(series) for node in self.nodes)

    def wait_for_merges(self, timeout_s: float) -> bool:
        """Wait until no node's archive has changed for two seconds."""
        history = []

        def is_stable() -> bool:
            history.append([node.read_metric(series) for node in self.nodes for series in ("archive_bytes", "archive_missing_bytes")])
            return history[-3:] == [history[-1]] * 3

        return wait_until(is_stable, timeout_s, interval_s=1)

    def drop_page_cache(self) -> None:
        """The nodes use direct I/O where the file system has it, so this matters only elsewhere."""
        for path in self.directory.glob("*/archive/*"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def start_node(self, node: Node) -> None:
        node.pid = self.processes.enter_context(run_process(node.command, self.directory / f"{node.name}.log")).pid

    def kill_nodes(self) -> None:
        for node in self.nodes:
            os.kill(node.pid, signal.SIGKILL)
        wait_until(lambda: all(node.has_exited() for node in self.nodes), 60)

    def start_empty_node(self) -> Node:
        """Start a node like the first one, on the next port. It is not yet in the cluster."""
        first = self.nodes[0]
        name = f"n{NODE_COUNT + 1}"
        host, port = first.url.removeprefix("http://").split(":")
        address = f"{host}:{int(port) + NODE_COUNT}"
        command = [*first.command, "--name", name, "--listen", address, "--data-dir", str(self.directory / name)]
        node = Node(name, "http://" + address, command, 0)
        self.start_node(node)
        wait_until(lambda: node.is_serving("/metrics"), 30)
        return node


@contextlib.contextmanager
def run_process(command: Sequence[str], log_path: Path) -> Iterator[subprocess.Popen]:
    with log_path.open("a") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def start_cluster(binary: str, generator: str, base_port: int, *flags: object) -> Iterator[Cluster]:
    """The data is in a temporary directory under $TMPDIR, which must be on the disk to measure."""
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as processes:
        directory = Path(name)
        command = [binary, "dev", "--data-dir", name, "--nodes", NODE_COUNT, "--base-port", base_port, *flags]
        dev = processes.enter_context(run_process(list(map(str, command)), directory / "dev.log"))
        wait_until(lambda: (directory / "cluster.json").exists() or dev.poll() is not None, 300)
        if not (directory / "cluster.json").exists():
            raise RuntimeError("wqkv dev did not start: " + (directory / "dev.log").read_text()[-500:])
        yield Cluster(directory, generator, processes)
