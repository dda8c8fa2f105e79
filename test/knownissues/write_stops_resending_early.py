#!/usr/bin/env python3
"""A write is retried until its deadline, and completes if the write quorum returns before that.

Four of seven nodes are paused for PAUSE_S while 16 clients each start one Add with the default timeout of 5 s.
Another client then writes all 16 keys, which shows when the quorum was back. --control pauses for 1.5 s.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, run_cli, run_scenario, start_cluster, wait_until
from go_client import GoClient, build_driver

KEYS = [f"account/{index}" for index in range(16)]
PAUSE_S = 1.5 if IS_CONTROL else 3.2
MAX_RECOVERY_S = 4.2
ROUND_COUNT = 3


def check_resends() -> tuple[bool, str]:
    build_driver()
    ports, nodes = start_cluster()
    probe, clients = GoClient(ports), [GoClient(ports) for _ in KEYS]
    results = []
    for _ in range(ROUND_COUNT):
        for client, key in zip(clients, KEYS):
            client.call_method("add", key, amount=1)
        for node in nodes[:4]:
            node.send_signal(signal.SIGSTOP)
        started_at = time.monotonic()
        with ThreadPoolExecutor(len(KEYS)) as executor:
            calls = [executor.submit(client.call_method, "add", key, amount=1) for client, key in zip(clients, KEYS)]
            time.sleep(PAUSE_S)
            for node in nodes[:4]:
                node.send_signal(signal.SIGCONT)
            is_recovered = all(probe.call_method("add", key, amount=1)["applied"] for key in KEYS)
            recovered_s = time.monotonic() - started_at
        round_results = [call.result() for call in calls]
        failures = [result for result in round_results if result["error_class"]]
        print(f"all keys were writable after {recovered_s:.2f} s; {len(failures)} of {len(KEYS)} calls failed", *failures[:1], flush=True)
        if is_recovered and recovered_s < MAX_RECOVERY_S:
            results += round_results
        wait_until(lambda: run_cli(ports, "status", "--check")[0] == 0, 30)
        time.sleep(2)
    if not results:
        raise RuntimeError(f"the cluster recovered within {MAX_RECOVERY_S} s in no round")
    failure_count = sum(bool(result["error_class"]) for result in results)
    return failure_count == 0, f"{failure_count} of {len(results)} writes failed although their quorum was back before the deadline"


run_scenario(check_resends)
