#!/usr/bin/env python3
"""A busy Go client must follow nodes that restart at new addresses, a minority at a time.

Five nodes move to new ports in groups of two, two and one. Each group passes /startupz, and `status --check`
succeeds, before the next group stops. --control waits CONTROL_PAUSE_S between the groups.
"""

import signal
import threading
import time

from common import IS_CONTROL, run_cli, run_scenario, start_cluster, start_node, stop_processes, wait_for_status, wait_until
from go_client import GoClient, build_driver

PORT_OFFSET = 20
GROUPS = [[0, 1], [2, 3], [4]]
CONTROL_PAUSE_S = 12
RECOVERY_TIMEOUT_S = 40


def check_address_changes() -> tuple[bool, str]:
    build_driver()
    ports, nodes = start_cluster(5, init_flags=("--shards", "16", "--replicas", "5"))
    client, results, is_stopped = GoClient(ports), [], threading.Event()

    def send_writes() -> None:
        for index in range(100_000):
            if is_stopped.wait(0.002):
                return
            results.append((time.monotonic(), client.call_method("add", f"account/{index % 200}", amount=1)))

    writer = threading.Thread(target=send_writes, daemon=True)
    writer.start()
    time.sleep(1)
    started_at = time.monotonic()
    for group in GROUPS:
        stop_processes([nodes[index] for index in group], signal.SIGTERM)
        for index in group:
            ports[index] += PORT_OFFSET
            nodes[index] = start_node(f"n{index + 1}", ports[index])
        wait_for_status([ports[index] for index in group], "/startupz")
        if not wait_until(lambda: run_cli(ports, "status", "--check")[0] == 0, 60):
            raise RuntimeError(f"status --check fails 60 s after the move of the node indexes {group}")
        print(f"{time.monotonic() - started_at:.1f} s: node indexes {group} serve at their new addresses", flush=True)
        if IS_CONTROL:
            time.sleep(CONTROL_PAUSE_S)
    moved_at = time.monotonic()
    exit_code, output = run_cli(ports, "add", "account/probe", "1", "--create")
    if exit_code != 0:
        raise RuntimeError(f"a new client exited with {exit_code}: {output}")
    has_recovered = wait_until(lambda: any(sent_at > moved_at and not result["error_class"] for sent_at, result in results[-50:]), RECOVERY_TIMEOUT_S)
    is_stopped.set()
    writer.join()
    failures = [result for _, result in results if result["error_class"]]
    if failures:
        print("last failure:", failures[-1])
    if not has_recovered:
        return False, f"the running client completed no write in {RECOVERY_TIMEOUT_S} s after a move of {moved_at - started_at:.1f} s; a new client succeeds"
    return not failures, f"the running client followed the move; {len(failures)} of {len(results)} writes failed"


run_scenario(check_address_changes)
