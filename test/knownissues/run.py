#!/usr/bin/env python3
"""Runs the expected-failure tests of the README's known issues, and prints each verdict.

It fails if the README, cases.txt and the scripts disagree, or if a script reaches no verdict in any attempt.
Some scripts depend on timing, so neither verdict fails it.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import os
import pathlib
import queue
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from typing import NamedTuple

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
REPOSITORY_ROOT = SCRIPT_DIRECTORY.parents[1]
ISSUES_PAGE = "README.md"
PORTS_PER_JOB = 200
CPUS_PER_SATURATING_JOB = 10
SATURATING_HEADING = "[saturating]\n"
SCRIPT_TIMEOUT_S = 600
# A script that overloads its cluster can fail its own setup by chance. A broken one fails it every time.
MAX_ATTEMPTS = 3
HARNESS_ERROR = "HARNESS ERROR"
VERDICTS = {0: "UNEXPECTED PASS", 1: "expected failure"}
CONTROL_VERDICTS = {0: "control passes", 1: "CONTROL FAILS"}


class Case(NamedTuple):
    issue_id: str
    script: str
    flags: list[str]
    is_saturating: bool


class Job(NamedTuple):
    base_port: int
    cpus: list[int]


def read_cases() -> list[Case]:
    sections = (SCRIPT_DIRECTORY / "cases.txt").read_text().split(SATURATING_HEADING)
    return [Case(issue_id, script, flags, is_saturating=index > 0) for index, section in enumerate(sections)
            for issue_id, script, *flags in (line.split() for line in section.splitlines() if not line.startswith("#"))]


def reserve_port_ranges(first_port: int, count: int, locks: contextlib.ExitStack) -> list[int]:
    """Return the base ports of count ranges. Each one's last port is its lock, so that concurrent runs share none."""
    base_ports: list[int] = []
    for base_port in range(first_port, 32768 - PORTS_PER_JOB, PORTS_PER_JOB):
        with contextlib.suppress(OSError):
            locks.enter_context(socket.create_server(("127.0.0.1", base_port + PORTS_PER_JOB - 1)))
            base_ports.append(base_port)
        if len(base_ports) == count:
            return base_ports
    sys.exit(f"{len(base_ports)} ranges of ports from {first_port} are free, expected {count}")


def list_mismatches(cases: list[Case]) -> list[str]:
    documented_ids = set(re.findall(r"^\| (K\d+) \|", (REPOSITORY_ROOT / ISSUES_PAGE).read_text(), re.MULTILINE))
    tested_ids, listed_scripts = {case.issue_id for case in cases}, {case.script for case in cases}
    scripts = {path.name for path in SCRIPT_DIRECTORY.glob("*.py") if os.access(path, os.X_OK)} - {"run.py"}
    return [f"{name} {problem}" for names, problem in (
        (documented_ids - tested_ids, f"is in {ISSUES_PAGE}, and has no test in cases.txt"),
        (tested_ids - documented_ids, f"is in cases.txt, and has no row in {ISSUES_PAGE}"),
        (listed_scripts - scripts, "is in cases.txt, and is no executable script"),
        (scripts - listed_scripts, "is missing from cases.txt"),
    ) for name in sorted(names)]


def build_binary(output_directory: pathlib.Path) -> str:
    path = str(output_directory / "wqkv")
    subprocess.run(["go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/wqkv"], cwd=REPOSITORY_ROOT, check=True)
    return path


def run_script(command: list[str], environment: dict[str, str]) -> tuple[int, str]:
    """Return the exit code and the last line of output."""
    with tempfile.TemporaryFile("w+", errors="replace") as output_file:
        process = subprocess.Popen(["timeout", "--kill-after=30", str(SCRIPT_TIMEOUT_S), *command], cwd=REPOSITORY_ROOT, env=environment,
                                   stdin=subprocess.DEVNULL, stdout=output_file, stderr=output_file, start_new_session=True)
        exit_code = process.wait()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)  # a leftover node would hold the next script's port
        output_file.seek(0)
        output = output_file.read().strip()
        # Python exits with 1 too, after an exception outside run_scenario, such as a failed import.
        has_crashed = re.search(r"^Traceback .*\n(?: .*\n)+\S.*\Z", output, re.MULTILINE)
        return 2 if has_crashed else exit_code, output.rpartition("\n")[2]


def run_on_jobs(cases: list[Case], jobs: list[Job], environment: dict[str, str], is_control: bool) -> list[str]:
    """Return the verdict of each case."""
    idle_jobs: queue.Queue[Job] = queue.Queue()
    for job in jobs:
        idle_jobs.put(job)

    def attempt_case(case: Case) -> str:
        job, start_time = idle_jobs.get(), time.monotonic()
        command = ["taskset", "-c", ",".join(map(str, job.cpus)), sys.executable, str(SCRIPT_DIRECTORY / case.script), *case.flags, *["--control"] * is_control]
        exit_code, summary = run_script(command, {**environment, "BASE_PORT": str(job.base_port)})
        idle_jobs.put(job)
        verdict = (CONTROL_VERDICTS if is_control else VERDICTS).get(exit_code, HARNESS_ERROR)
        print(f"{case.issue_id} {verdict} ({time.monotonic() - start_time:.0f} s): {' '.join([case.script, *case.flags])}: {summary[:200]}", flush=True)
        return verdict

    def run_case(case: Case) -> str:
        verdicts = (attempt_case(case) for _ in range(MAX_ATTEMPTS))
        return next((verdict for verdict in verdicts if verdict != HARNESS_ERROR), HARNESS_ERROR)

    with concurrent.futures.ThreadPoolExecutor(len(jobs)) as executor:
        return list(executor.map(run_case, cases))


def run_cases() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("issue_ids", nargs="*", metavar="ID", help="default: all")
    parser.add_argument("--control", action="store_true", help="omit the triggers, so that each script should pass")
    parser.add_argument("--jobs", type=int, default=max(len(os.sched_getaffinity(0)) // 4, 1))
    parser.add_argument("--base-port", type=int, default=10000, help=f"each job uses {PORTS_PER_JOB} ports from here")
    arguments = parser.parse_args()
    cases = read_cases()
    if mismatches := list_mismatches(cases):
        sys.exit("\n".join(mismatches))
    if unknown_ids := set(arguments.issue_ids) - {case.issue_id for case in cases}:
        parser.error(f"{sorted(unknown_ids)} are not in cases.txt")
    selected_cases = [case for case in cases if not arguments.issue_ids or case.issue_id in arguments.issue_ids]
    all_cpus = sorted(os.sched_getaffinity(0))
    saturating_job_count = min(max(len(all_cpus) // CPUS_PER_SATURATING_JOB, 1), arguments.jobs)
    verdict_counts: collections.Counter[str] = collections.Counter()

    with tempfile.TemporaryDirectory() as output_directory, contextlib.ExitStack() as locks:
        os.chmod(output_directory, 0o755)  # some scripts run the binary as an unprivileged user
        environment = {**os.environ, "WQKV": build_binary(pathlib.Path(output_directory)), "PYTHONDONTWRITEBYTECODE": "1"}
        base_ports = reserve_port_ranges(arguments.base_port, arguments.jobs, locks)
        shared_jobs = [Job(base_port, all_cpus) for base_port in base_ports]
        saturating_jobs = [Job(base_ports[index], all_cpus[index::saturating_job_count]) for index in range(saturating_job_count)]
        for jobs, is_saturating in ((shared_jobs, False), (saturating_jobs, True)):
            verdict_counts.update(run_on_jobs([case for case in selected_cases if case.is_saturating == is_saturating], jobs, environment, arguments.control))
    print("known issues:", ", ".join(f"{verdict}: {count}" for verdict, count in verdict_counts.most_common()))
    if verdict_counts[HARNESS_ERROR]:
        sys.exit(f"{verdict_counts[HARNESS_ERROR]} scripts had a harness error in each of {MAX_ATTEMPTS} attempts")


run_cases()
