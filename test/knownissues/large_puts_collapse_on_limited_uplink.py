#!/usr/bin/env python3
"""A Go client sends 30 KB Puts at half the rate of its uplink. They must apply again after one short pause of the nodes.

Run it from the project's root; see limited_uplink.py for its requirements. The control has an unlimited uplink.
"""

import json
import os
import signal
import subprocess
import time

import common
import limited_uplink

RATE_MBIT = int(os.environ.get("RATE_MBIT", "20"))
VALUE_BYTES = int(os.environ.get("VALUE_BYTES", "30000"))
PUT_RATE = int(os.environ.get("PUT_RATE", "40"))
PAUSE_S = float(os.environ.get("PAUSE_S", "1"))
WARMUP_S, DURATION_S, MEASURED_S = 5, 40, 15


def check_throughput() -> tuple[bool, str]:
    load_binary = os.path.join(common.WORK_DIRECTORY, "put_load")
    subprocess.run(["go", "build", "-o", load_binary, os.path.join(os.path.dirname(os.path.realpath(__file__)), "put_load.go")], check=True)
    prefix = limited_uplink.create_client_namespace(None if common.IS_CONTROL else RATE_MBIT)
    _, addresses, nodes = limited_uplink.start_reachable_cluster()
    load = common.start_process("load", [*prefix, load_binary, ",".join(addresses), str(PUT_RATE), str(VALUE_BYTES), str(DURATION_S)])
    time.sleep(WARMUP_S)
    for signal_number in (signal.SIGSTOP, signal.SIGCONT) if PAUSE_S else ():
        for node in nodes:
            node.send_signal(signal_number)
        time.sleep(PAUSE_S)
    if load.wait(DURATION_S + 30) != 0:
        raise RuntimeError(f"put_load exited with {load.returncode}")
    with open(os.path.join(common.WORK_DIRECTORY, "load.log")) as log_file:
        *lines, last_error = log_file.read().splitlines()
    applied_counts, failed_counts = zip(*(map(int, line.split()) for line in lines))
    print("applied per second:", *applied_counts)
    print(last_error)
    applied_count, failed_count = sum(applied_counts[-MEASURED_S:]), sum(failed_counts[-MEASURED_S:])
    sent_bytes = json.loads(subprocess.check_output("ip -json -statistics link show server".split()))[0]["stats64"]["rx"]["bytes"]
    return failed_count * 100 <= applied_count, (
        f"last {MEASURED_S} s: {applied_count} applied, {failed_count} failed; {sent_bytes / 1e6:.0f} MB sent for {sum(applied_counts) * VALUE_BYTES / 1e6:.0f} MB applied")


common.run_scenario(check_throughput)
