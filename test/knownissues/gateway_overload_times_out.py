#!/usr/bin/env python3
"""Overload through the stream, unary gRPC or the proxy ends in timeouts, and a light client on its own connection fails.

Seven nodes and the proxy share --cpus (the last --cpu-count CPUs, by default 2). The heavy load is --multiple (2.5) times the
throughput of a closed loop, through --path (stream, grpc, proxy-stream, proxy-grpc or go). --control offers half of that throughput.
Unary calls cost the generators more than the servers: give --cpus one CPU and --generators (2) 4, with about 8 further CPUs.
"""

import collections
import os
import time

from common import BASE_PORT, BINARY, IS_CONTROL, format_address, run_scenario, start_cluster, start_process, wait_for_status
from outage_helpers import get_option, read_bench_report, start_bench

DURATION_S, GENERATOR_COUNT = 12, int(get_option("--generators", "2"))
MAX_SEND_DELAY_MS = 500


def check_overload() -> tuple[bool, str]:
    path, available_cpus = get_option("--path", "stream"), sorted(os.sched_getaffinity(0))
    node_cpus = set(map(int, get_option("--cpus", ",".join(map(str, available_cpus[-int(get_option("--cpu-count", "2")):]))).split(",")))
    os.sched_setaffinity(0, node_cpus)  # Child processes inherit it.
    ports, _ = start_cluster(7, init_flags=("--shards", "32"))
    flags = ["--timeout", "5s", "--history-keys", "1", "--interface", path.removeprefix("proxy-")]
    if path.startswith("proxy-"):
        start_process("proxy", [BINARY, "proxy", "--listen", format_address(BASE_PORT + 10), "--endpoints", ",".join(map(format_address, ports))])
        wait_for_status([BASE_PORT + 10], "/readyz")
        flags += ["--proxy", format_address(BASE_PORT + 10)]
    os.sched_setaffinity(0, set(available_cpus) - node_cpus)
    # Adds cannot conflict, so no timeout is due to a lost race.
    flags += ["--add-percent", "100"]
    saturation = read_bench_report(start_bench(ports, *flags, "--keys", "20000", "--rate", "0", "--concurrency", "4096", "--duration", "5s", "--warm-up", "1s"))["ops_per_second"]
    rate = saturation * (0.5 if IS_CONTROL else float(get_option("--multiple", "2.5")))
    flags += ["--duration", f"{DURATION_S}s", "--start-at", str(int(time.time()) + 5)]
    heavy = [start_bench(ports, *flags, "--keys", "20000", "--key-prefix", f"heavy{index}/", "--rate", str(rate / GENERATOR_COUNT)) for index in range(GENERATOR_COUNT)]
    light = read_bench_report(start_bench(ports, *flags, "--keys", "1000", "--key-prefix", "light/", "--rate", "200"), 200)
    reports = [read_bench_report(process, 200) for process in heavy]
    failures = sum((collections.Counter(report.get("failures", {})) for report in reports), collections.Counter())
    goodput = [round(100 * sum(report["timeline"][second]["ops_per_second"] for report in reports) / saturation) for second in range(DURATION_S)]
    print("goodput by second, in percent of saturation:", goodput)
    print("send delay p99 of the generators, ms:", [report["send_delay"]["p99_ms"] for report in reports], "verified:", [report["verified"] for report in (*reports, light)])
    print("light client: read p99", light["read"]["p99_ms"], "ms, write p99", light["write"]["p99_ms"], "ms")
    if max(report["send_delay"]["p99_ms"] for report in reports) > MAX_SEND_DELAY_MS and light["failed"] == 0:
        raise RuntimeError(f"the generators sent over {MAX_SEND_DELAY_MS} ms late, so their failures {dict(failures)} say nothing about the store")
    timeout_count = sum(count for cause, count in failures.items() if cause not in ("resource_exhausted", "generator_overflow"))
    return timeout_count == 0 and light["failed"] == 0 and min(goodput) >= 10, (
        f"{path}: {rate:.0f}/s offered at a saturation of {saturation:.0f}/s; heavy failures {dict(failures)}; worst second {min(goodput)}%; "
        f"light failures {light.get('failures', {})} of {200 * DURATION_S}")


run_scenario(check_overload)
