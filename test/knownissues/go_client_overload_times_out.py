#!/usr/bin/env python3
"""Go clients get timeouts in place of refusals, after one fault at 80% of saturation or in overloaded transfers to one account.

Seven nodes share --cpus (the last two CPUs). --case is transfers (the default, at --multiple 10 times saturation), pause, kill or delay.
--control offers half of saturation for transfers, and leaves the fault out otherwise.
"""

import collections
import os
import signal
import time

from common import IS_CONTROL, WORK_DIRECTORY, run_scenario, start_cluster
from outage_helpers import get_option, read_bench_report, set_fault, start_bench

DURATION_S, FAULT_SECOND, GENERATOR_COUNT = 14, 5, 2


def check_overload() -> tuple[bool, str]:
    case, available_cpus = get_option("--case", "transfers"), sorted(os.sched_getaffinity(0))
    node_cpus = set(map(int, get_option("--cpus", ",".join(map(str, available_cpus[-2:]))).split(",")))
    os.sched_setaffinity(0, node_cpus)  # Child processes inherit it.
    ports, nodes = start_cluster(7, init_flags=("--shards", "32"))
    os.sched_setaffinity(0, set(available_cpus) - node_cpus)
    # Adds cannot conflict, so no timeout is due to a lost race.
    flags = ["--timeout", "5s", "--history-keys", "1", "--add-percent", "100"]
    heavy_flags = ["--keys", "20000", *(("--workload", "payments", "--payment-pattern", "merchant") if case == "transfers" else ())]
    saturation = read_bench_report(start_bench(ports, *flags, *heavy_flags, "--rate", "0", "--concurrency", "4096", "--duration", "5s", "--warm-up", "1s"))["ops_per_second"]
    multiple = float(get_option("--multiple", "10" if case == "transfers" else "0.8"))
    rate, start_at = saturation * (0.5 if IS_CONTROL and case == "transfers" else multiple), int(time.time()) + 5
    flags += ["--duration", f"{DURATION_S}s", "--start-at", str(start_at)]
    heavy = [start_bench(ports, *flags, *heavy_flags, "--rate", str(rate), "--generator-count", str(GENERATOR_COUNT), "--generator-index", str(index),
                         "--result-file", os.path.join(WORK_DIRECTORY, f"result{index}")) for index in range(GENERATOR_COUNT)]
    light_process = start_bench(ports, *flags, "--keys", "1000", "--key-prefix", "light/", "--rate", "200")
    time.sleep(start_at + FAULT_SECOND - time.time())
    if case == "delay" and not IS_CONTROL:
        set_fault(ports[3], network_delay="0.8s")
    elif case in ("pause", "kill") and not IS_CONTROL:
        nodes[3].send_signal(signal.SIGSTOP if case == "pause" else signal.SIGKILL)
    light, reports = read_bench_report(light_process, 200), [read_bench_report(process, 200) for process in heavy]
    failures = sum((collections.Counter(report.get("failures", {})) for report in reports), collections.Counter())
    goodput = [round(100 * sum(report["timeline"][second]["ops_per_second"] for report in reports) / saturation) for second in range(DURATION_S)]
    print("goodput by second, in percent of saturation:", goodput)
    print("failures by second:", [sum(report["timeline"][second]["failed"] for report in reports) for second in range(DURATION_S)])
    print("send delay p99 of the generators, ms:", [report["send_delay"]["p99_ms"] for report in reports], "violations:", [report["violation_count"] for report in (*reports, light)])
    timeout_count = sum(count for cause, count in failures.items() if cause not in ("resource_exhausted", "generator_overflow"))
    return timeout_count == 0 and light["failed"] == 0 and min(goodput) >= 10, (
        f"{case}: {rate:.0f}/s offered at a saturation of {saturation:.0f}/s; heavy failures {dict(failures)}; worst second {min(goodput)}%; "
        f"light failures {light.get('failures', {})} of {200 * DURATION_S}")


run_scenario(check_overload)
