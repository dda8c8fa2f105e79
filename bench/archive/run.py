#!/usr/bin/env python3
"""Measures idempotency keys and history on disk, on a temporary cluster. Each case prints its figures last, and takes up to ten minutes on 32 cores."""

import argparse
import contextlib
import math
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from local_cluster import NODE_COUNT, REPLICA_COUNT, Cluster, Report, run_process, start_cluster, wait_until

KIB = 2**10
MIB = 2**20
DAY_S = 86_400
HOT_KEY = "bench/merchant"
FILTER_BYTES_PER_KEY = 2.3
TRANSFERS = ("--workload", "payments", "--keys", 200_000)
ADDS_ONLY = ("--write-percent", 100, "--add-percent", 100)
MERCHANT = ("--workload", "merchant", "--keys", 10_000, "--rate", 1000)
# Below the 4,096 searches that a node admits, so that a slow disk refuses no Add of the closed loop.
FILL_CONCURRENCY = 3072
# With few shards, each merges its files twice in a run.
FEW_SHARDS = ("--shards", 2 * NODE_COUNT)

ClusterFactory = Callable[[], contextlib.AbstractContextManager[Cluster]]


class Benchmark:
    """The options. A rehearsal divides its scale equally between the rates and the durations."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options

    def get_rate(self, default_rate: float) -> int:
        return round((self.options.rate or default_rate) * math.sqrt(self.options.scale))

    def scale_seconds(self, seconds: float) -> int:
        return self.options.seconds or max(round(seconds * math.sqrt(self.options.scale)), 2)

    def scale_size(self, size: float) -> int:
        return round(size * self.options.scale)

    def start_cluster(self, *flags: object, binary: str = "", filter_bytes: int = 0, has_history: bool = False) -> contextlib.AbstractContextManager[Cluster]:
        binary = binary or self.options.binary
        # A release without an archive has neither flag.
        if "--archive-filter-memory" in subprocess.check_output([binary, "dev", "--help"], text=True):
            flags += ("--archive-filter-memory", filter_bytes) if filter_bytes else ()
            flags += () if has_history else ("--history-retention", "off")
        return start_cluster(binary, self.options.generator or self.options.binary, self.options.base_port, *flags, *self.options.dev_flags.split())


def describe_failures(*reports: Report) -> str:
    causes = {cause for report in reports for cause in report.get("failures", {})}
    verdict = "verified" if all(report["verified"] for report in reports) else "NOT VERIFIED"
    return f"{sum(report['failed'] for report in reports)} failed{sorted(causes) or ''}, {verdict}"


def describe_resends(cluster: Cluster) -> str:
    report = cluster.run_command("bench", "resend", cluster.outcome_path)
    if report["different"]:
        raise RuntimeError(f"WRONG ANSWERS: {report['violations']}")
    return f"resends: {report['same']} of {report['resent']} got their first outcome, {report['expired']} expired, {report['failed']} failed"


def format_values(values: list[float], digit_count: int = 1) -> str:
    return " ".join(f"{value:.{digit_count}f}" for value in values)


def measure_restart(cluster: Cluster) -> str:
    cluster.kill_nodes()
    start = time.monotonic()
    for node in cluster.nodes:
        cluster.start_node(node)
    write = cluster.build_command("add", HOT_KEY, 1, "--idempotency-key", "after-restart", "--timeout", "1s")
    if not wait_until(lambda: subprocess.run(write, capture_output=True).returncode == 0, 60):
        return "restart of all nodes: NO keyed write within 60 s"
    write_s = time.monotonic() - start
    is_ready = wait_until(lambda: all(node.is_serving("/readyz") for node in cluster.nodes), 60)
    return f"restart of all nodes: a new keyed write after {write_s:.1f} s, {'all' if is_ready else 'NOT all'} ready after {time.monotonic() - start:.1f} s"


def measure_replacement(cluster: Cluster, timeout_s: float) -> str:
    name = cluster.run_command("shard", "show", "--key", HOT_KEY)["members"][0]["node"]
    joiner = cluster.start_empty_node()
    start = time.monotonic()
    replica_counts = []
    with run_process(cluster.build_command("node", "replace", name, joiner.url), cluster.directory / "replace.log") as process:

        def has_finished() -> bool:
            replica_counts.append(joiner.read_metric("replicas"))
            return process.poll() is not None

        wait_until(has_finished, timeout_s, interval_s=0.2)
        outcome = {0: "done", None: "NOT FINISHED"}.get(process.returncode, "FAILED")
    if outcome == "done":
        cluster.nodes = [node for node in cluster.nodes if node.name != name]
    dropped_count = sum(max(earlier - later, 0) for earlier, later in zip(replica_counts, replica_counts[1:]))
    copy_count = joiner.read_metric('snapshots_total{direction="received"}')
    return (
        f"node replace: {outcome} after {time.monotonic() - start:.0f} s, {dropped_count:.0f} joins canceled, {copy_count:.0f} state copies for "
        f"{replica_counts[-1]:.0f} replicas, {joiner.read_metric('archive_missing_bytes') / MIB:.0f} of {joiner.read_metric('archive_bytes') / MIB:.0f} MiB to fetch"
    )


def fill_hot_key(cluster: Cluster, reports: list[Report], key_count: int, deadline: float) -> int:
    """Add to the hot key in closed loops until reports have about key_count Adds, or until deadline. Return their count."""
    rate = 0.0
    while True:
        stored_count = sum(report["hot"]["succeeded"] for report in reports)
        if stored_count >= key_count or time.monotonic() > deadline:
            return stored_count
        duration_s = min((key_count - stored_count) / rate, deadline - time.monotonic()) if rate else 0
        reports.append(cluster.run_load(*MERCHANT, "--hot-rate", 0, "--concurrency", FILL_CONCURRENCY, "--duration", f"{max(math.ceil(duration_s), 2)}s"))
        rate = reports[-1]["hot"]["ops_per_second"]


def run_hot_key(benchmark: Benchmark) -> list[str]:
    """100 million keyed Adds to one key on nodes of 512 MiB; then a restart of all nodes, `node replace`, and resends."""
    # Beyond the filters' share each Add reads the disk, so no fixed rate fits both the disk and the ten minutes.
    # The Adds therefore run in a closed loop, and an open loop within each tenth measures the latency.
    key_count = benchmark.scale_size(100e6)
    probe_rate = benchmark.get_rate(10_000)
    deadline = time.monotonic() + benchmark.options.fill_seconds
    reports: list[Report] = []
    p99s, fill_rates = [], []
    with benchmark.start_cluster("--memory-limit", "512MiB", filter_bytes=benchmark.scale_size(128 * MIB)) as cluster:
        for tenth in range(10):
            fill_hot_key(cluster, reports, key_count * (2 * tenth + 1) // 20, deadline)
            fill_rates.append(reports[-1]["hot"]["ops_per_second"] / 1000)
            reports.append(cluster.run_load(*MERCHANT, "--hot-rate", probe_rate, "--duration", f"{benchmark.scale_seconds(8)}s"))
            p99s.append(reports[-1]["hot"]["p99_ms"])
            if time.monotonic() > deadline:
                break
        stored_count = fill_hot_key(cluster, reports, key_count, deadline)
        peak_mib = max(node.read_peak_resident_kib() for node in cluster.nodes) / KIB
        lines = [
            f"{stored_count} Adds{'' if stored_count >= key_count else ', CUT SHORT by --fill-seconds'}: {describe_failures(*reports)}",
            f"thousand Adds/s in the closed loop, by tenth: {format_values(fill_rates, 0)}",
            f"p99 ms at {probe_rate}/s, by tenth: {format_values(p99s)}; last / first: {p99s[-1] / p99s[0]:.2f}",
            f"largest node: peak RSS {peak_mib:.0f} MiB, {cluster.read_max_metric('archive_files'):.0f} files, {cluster.read_max_metric('archive_bytes') / MIB:.0f} MiB",
        ]
        # The figures so far are kept if a later step fails.
        print(*lines, sep="\n", file=sys.stderr, flush=True)
        return [*lines, measure_restart(cluster), measure_replacement(cluster, timeout_s=140), describe_resends(cluster)]


def run_memory(benchmark: Benchmark) -> list[str]:
    """The growth of the live heap per key and replica, while the filters fit their share and beyond it."""
    filter_bytes = benchmark.scale_size(48 * MIB)
    share_key_count = filter_bytes / FILTER_BYTES_PER_KEY * NODE_COUNT / REPLICA_COUNT
    rate = benchmark.get_rate(200_000)
    step_count = 24  # within the share; the heap varies by 2 MiB from one sample to the next
    step_s = max(round(share_key_count / step_count / rate), 2)
    deadline = time.monotonic() + benchmark.options.fill_seconds
    key_counts, heap_sizes, reports = [], [], []
    # With few shards, the rise and fall of their tails is small beside the filters.
    with benchmark.start_cluster("--shards", NODE_COUNT, filter_bytes=filter_bytes) as cluster:
        while len(reports) < 2 * step_count and time.monotonic() < deadline:
            load = ("--rate", rate) if len(reports) < step_count - 2 else ("--rate", 0, "--concurrency", 1024)  # beyond the share, the disk sets the rate
            reports.append(cluster.run_load(*ADDS_ONLY, *load, "--keys", 10_000, "--duration", f"{step_s}s"))
            cluster.wait_for_merges(10)
            key_counts.append(sum(report["write"]["succeeded"] for report in reports))
            heap_sizes.append(sum(node.measure_heap_bytes() for node in cluster.nodes))
            if key_counts[-1] > 3 * share_key_count:
                break

    def describe_slope(is_selected: list[bool]) -> str:
        points = [(count * REPLICA_COUNT, size) for count, size, selected in zip(key_counts, heap_sizes, is_selected) if selected]
        if len(points) < 3:
            return "too few samples"
        counts, sizes = zip(*points)
        slope, intercept = statistics.linear_regression(counts, sizes)
        residual_variance = sum((size - slope * count - intercept) ** 2 for count, size in points) / (len(points) - 2)
        return f"{slope:.2f}, with a standard error of {math.sqrt(residual_variance / len(points) / statistics.pvariance(counts)):.2f}"

    return [
        f"filters' share {filter_bytes / MIB:.1f} MiB per node, for about {share_key_count / 1e6:.2f} million keys; {describe_failures(*reports)}",
        f"million keys: {format_values([count / 1e6 for count in key_counts], 2)}",
        f"mean live heap per node, MiB: {format_values([size / NODE_COUNT / MIB for size in heap_sizes])}",
        f"bytes per key and replica within the share: {describe_slope([count < 0.9 * share_key_count for count in key_counts])}",
        f"bytes per key and replica beyond the share: {describe_slope([count > 1.1 * share_key_count for count in key_counts])}",
    ]


def run_tails(benchmark: Benchmark) -> list[str]:
    """The tails of 1,024 shards, with history, against their common budget of 32 MiB on nodes of 512 MiB."""
    rate = benchmark.get_rate(50_000)
    tail_sizes: list[float] = []
    with benchmark.start_cluster("--shards", 1024, "--memory-limit", "512MiB", has_history=True) as cluster:
        report = cluster.run_load(
            *ADDS_ONLY, "--rate", rate, "--duration", f"{benchmark.scale_seconds(60)}s",
            on_second=lambda _: tail_sizes.append(cluster.read_max_metric("archive_tail_bytes") / MIB),
        )
        peak_mib = max(node.read_peak_resident_kib() for node in cluster.nodes) / KIB
        return [
            f"{report['write']['succeeded']} keyed writes at {rate}/s, p99 {report['write']['p99_ms']:.1f} ms: {describe_failures(report)}",
            f"largest node's tails, MiB: {format_values(tail_sizes[::max(len(tail_sizes) // 10, 1)])}; at most {max(tail_sizes):.1f}",
            f"largest node: peak RSS {peak_mib:.0f} MiB, {cluster.read_max_metric('archive_files'):.0f} files",
            describe_resends(cluster),
        ]


def compare_cpu(benchmark: Benchmark, variants: dict[str, ClusterFactory]) -> list[str]:
    """Run the variants alternately. The ratio is that of the last to the first."""
    workload, rate = (TRANSFERS, benchmark.get_rate(100_000)) if benchmark.options.transfers else (ADDS_ONLY, benchmark.get_rate(150_000))
    reports: dict[str, list[Report]] = {label: [] for label in variants}
    for _ in range(benchmark.options.runs):
        for label, runs in reports.items():
            with variants[label]() as cluster:
                runs.append(cluster.run_load(*workload, "--rate", rate, "--duration", f"{benchmark.scale_seconds(80)}s"))
    costs = {label: [1e6 * run["cpu_cores"] / run["ops_per_second"] for run in runs] for label, runs in reports.items()}
    lines = [
        f"{label}: CPU us per write at {rate}/s: {format_values(costs[label], 2)}; p99 ms: {format_values([run['write']['p99_ms'] for run in runs])}; {describe_failures(*runs)}"
        for label, runs in reports.items()
    ]
    medians = [statistics.median(values) for values in costs.values()]
    return [*lines, f"ratio of the medians: {medians[-1] / medians[0]:.3f}"] if len(medians) > 1 else lines


def run_cpu(benchmark: Benchmark) -> list[str]:
    """The servers' CPU time per keyed Add with all filters in memory, in runs that alternate with those of --baseline."""
    binaries = {"baseline": benchmark.options.baseline, "binary": benchmark.options.binary}
    return compare_cpu(benchmark, {label: partial(benchmark.start_cluster, *FEW_SHARDS, binary=binary) for label, binary in binaries.items() if binary})


def run_history_cpu(benchmark: Benchmark) -> list[str]:
    """The servers' CPU time per keyed Add, with history off and on."""
    return compare_cpu(benchmark, {label: partial(benchmark.start_cluster, *FEW_SHARDS, has_history=label == "on") for label in ("off", "on")})


def run_cold(benchmark: Benchmark) -> list[str]:
    """The merchant at 5,000 Adds/s after 10 million keys, with all filters in memory, and with a share for a tenth of the keys."""
    key_count = benchmark.options.key_count or benchmark.scale_size(10e6)
    hot_rate = benchmark.get_rate(5000)
    lines, median_p99s = [], []
    for label, filter_bytes in ("all filters", 0), ("a tenth", round(key_count / 10 * FILTER_BYTES_PER_KEY)):
        with benchmark.start_cluster(filter_bytes=filter_bytes) as cluster:
            stored_count = fill_hot_key(cluster, [], key_count, time.monotonic() + benchmark.options.fill_seconds / 2)
            is_merged = cluster.wait_for_merges(30)
            filter_mib = [cluster.read_max_metric(series) / MIB for series in ("archive_filter_bytes", "archive_all_filter_bytes")]
            runs = []
            for _ in range(benchmark.options.runs):
                cluster.drop_page_cache()
                runs.append(cluster.run_load(*MERCHANT, "--hot-rate", hot_rate, "--duration", f"{benchmark.scale_seconds(20)}s"))
        p99s = [run["hot"]["p99_ms"] for run in runs]
        median_p99s.append(statistics.median(p99s))
        lines += [
            f"{label}: {stored_count} keys{'' if is_merged else ', STILL MERGING'}; filters in memory and in all, MiB: {format_values(filter_mib, 2)}; {describe_failures(*runs)}",
            f"  Adds/s: {format_values([run['hot']['ops_per_second'] for run in runs], 0)}; p99 ms: {format_values(p99s, 2)}; server cores: "
            f"{format_values([run['cpu_cores'] for run in runs], 2)}; reads per Add: {format_values([run['archive_reads'] / run['hot']['succeeded'] for run in runs], 2)}",
        ]
    return [*lines, f"ratio of the median p99s: {median_p99s[1] / median_p99s[0]:.2f}"]


def run_month(benchmark: Benchmark) -> list[str]:
    """A month of `wallet` at a third of the target's peak. Each shard's writes, tail, files and share of the filters are a 64th of the real ones."""
    shrink_factor = 64
    day_count, period_count = 30, 10
    real_replica_count = 48
    real_writes_per_s = 150_000 / 3 / 2400  # of one shard
    write_count = benchmark.scale_size(real_writes_per_s * DAY_S * day_count * NODE_COUNT / shrink_factor)
    write_rate = benchmark.get_rate(12_000)
    period_s = max(round(write_count / write_rate / period_count), 1)
    flags = ["--shards", NODE_COUNT, "--archive-tail-size", MIB // shrink_factor, "--archive-file-size", 16 * MIB // shrink_factor]
    if benchmark.options.retention_days:
        flags += ["--idempotency-retention", f"{benchmark.options.retention_days * period_s * period_count / day_count}s"]
    windows = [flag for index in range(period_count) for flag in ("--window", f"{index * period_s}-{(index + 1) * period_s}")]
    samples: dict[str, list[float]] = {"memory_live_bytes": [], "archive_filter_bytes": [], "archive_files": [], "archive_bytes": []}
    filter_bytes = benchmark.scale_size(1024 * MIB / real_replica_count * REPLICA_COUNT / shrink_factor)
    with benchmark.start_cluster(*flags, filter_bytes=filter_bytes) as cluster:

        def sample_nodes(second: int) -> None:
            if second % period_s == 0:
                for series, values in samples.items():
                    values.append(statistics.mean(node.read_metric(series) for node in cluster.nodes))

        report = cluster.run_load(
            "--rate", 5 * write_rate, "--keys", 100_000, "--duration", f"{period_count * period_s}s",
            *windows, on_second=sample_nodes,
        )
        resends = describe_resends(cluster)
    bytes_per_key = samples["archive_bytes"][-1] * NODE_COUNT / REPLICA_COUNT / report["write"]["succeeded"]
    daily_gb = bytes_per_key * real_writes_per_s * real_replica_count * DAY_S / 1e9
    return [
        f"{report['write']['succeeded']} keyed writes at {write_rate}/s: {describe_failures(report)}. Means per node of {REPLICA_COUNT} replicas, every 3 days:",
        f"live heap MiB: {format_values([size / MIB for size in samples['memory_live_bytes']])}",
        f"of which filters: {format_values([size / MIB for size in samples['archive_filter_bytes']], 2)}",
        f"files: {format_values(samples['archive_files'], 0)}",
        f"archive MiB: {format_values([size / MIB for size in samples['archive_bytes']])}",
        f"write p99 ms: {format_values([window['write']['p99_ms'] for window in report['windows']])}",
        f"read p99 ms: {format_values([window['read']['p99_ms'] for window in report['windows']])}",
        f"{report['archive_reads'] / report['write']['succeeded']:.2f} archive reads per write",
        f"{bytes_per_key:.1f} bytes per written key and replica remain, so a real node of {real_replica_count} replicas grows by a mean of {daily_gb:.2f} GB per day",
        resends,
    ]


def build_history_command(cluster: Cluster, *flags: object) -> list[str]:
    """Compile bench/history, and return its command line."""
    path = cluster.directory / "history.bin"
    subprocess.run(["go", "build", "-buildvcs=false", "-o", path, "./history"], cwd=Path(__file__).parent.parent, check=True)
    return list(map(str, (path, "-endpoints", cluster.nodes[0].url, *flags)))


def run_history(benchmark: Benchmark) -> list[str]:
    """The last 50 changes of a key, and the catch-up of the feed, with 100 million changes of a million keys in 128 shards."""
    change_count = benchmark.scale_size(100e6)
    key_count = benchmark.scale_size(1e6)
    deadline = time.monotonic() + benchmark.options.fill_seconds
    with benchmark.start_cluster("--shards", max(benchmark.scale_size(128), 1), has_history=True) as cluster:
        cursor = cluster.run_command("export", "--sum", "--max-pause", "0s")["cursor"]
        concurrency = max(benchmark.scale_size(16384), 1024)
        load = (*ADDS_ONLY, "--workload", "merchant", "--keys", key_count, "--rate", 0, "--concurrency", concurrency, "--duration", "20s")
        reports: list[Report] = []
        stored_count = 0
        while stored_count < change_count and time.monotonic() < deadline:
            reports.append(cluster.run_load(*load))
            stored_count += reports[-1]["write"]["succeeded"] + reports[-1]["hot"]["succeeded"]
        is_merged = cluster.wait_for_merges(30)
        cluster.drop_page_cache()
        command = build_history_command(cluster, "-keys", key_count, "-cursor", cursor, "-changes", stored_count)
        figures = subprocess.check_output(command, text=True)
        # The figures so far are kept if the restart fails.
        print(figures, file=sys.stderr, flush=True)
        history_bytes = sum(node.read_metric("archive_history_bytes") for node in cluster.nodes) / REPLICA_COUNT
        restart = measure_restart(cluster)
    summary = f"{stored_count} changes, {history_bytes / MIB:.0f} MiB in files{'' if is_merged else ', STILL MERGING'}: {describe_failures(*reports)}"
    return [summary, *figures.splitlines(), restart]


def run_feed(benchmark: Benchmark) -> list[str]:
    """The delay of the feed while `wallet` runs at 750,000 operations/s."""
    duration_s = benchmark.scale_seconds(60)
    with benchmark.start_cluster(has_history=True) as cluster:
        command = build_history_command(cluster, "-follow", f"{duration_s - 1}s")
        consumers: list[subprocess.Popen[str]] = []

        def start_consumer(second: int) -> None:
            if not consumers:  # the keys are loaded by now
                consumers.append(cluster.processes.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True)))

        load = ("--keys", benchmark.scale_size(500_000), "--rate", benchmark.get_rate(750_000), "--duration", f"{duration_s}s")
        report = cluster.run_load(*load, on_second=start_consumer)
        figures, _ = consumers[0].communicate()
    return [f"{report['ops_per_second']:.0f} operations/s, write p99 {report['write']['p99_ms']:.1f} ms: {describe_failures(report)}", *figures.splitlines()]


CASES = {
    "hot-key": run_hot_key, "memory": run_memory, "tails": run_tails, "cpu": run_cpu, "cold": run_cold, "month": run_month,
    "history": run_history, "history-cpu": run_history_cpu, "feed": run_feed,
}


def main() -> None:
    epilog = "\n".join(f"{name}: {run_case.__doc__}" for name, run_case in CASES.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("binary", help="the wqkv of the nodes")
    parser.add_argument("--generator", help="the wqkv that sends the load, if binary is an earlier release")
    parser.add_argument("--baseline", help="cpu: the wqkv to compare with")
    parser.add_argument("--rate", type=float, help="keyed writes per second, or the operations of feed, in place of the case's default")
    parser.add_argument("--seconds", type=int, help="hot-key, tails, cpu, cold, history-cpu, feed: the duration of each measured run, in place of the case's default")
    parser.add_argument("--runs", type=int, default=3, help="cpu, cold, history-cpu: the runs of each variant")
    parser.add_argument("--transfers", action="store_true", help="cpu, history-cpu: send keyed transfers in place of Adds")
    parser.add_argument("--key-count", type=int, help="cold: the keys to store first, in place of 10 million")
    parser.add_argument("--fill-seconds", type=float, default=420, help="hot-key, memory, cold, history: the time after which no further keys are added")
    parser.add_argument("--retention-days", type=float, help="month: a finite idempotency_retention, in its days")
    parser.add_argument("--scale", type=float, default=1, help="fraction of the full size, such as 0.01 for a rehearsal")
    parser.add_argument("--dev-flags", default="", help="further flags of `wqkv dev`")
    parser.add_argument("--base-port", type=int, default=7400, help="the first of eight ports")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # stops the cluster, and removes its data
    print(*CASES[options.case](Benchmark(options)), sep="\n")


if __name__ == "__main__":
    main()
