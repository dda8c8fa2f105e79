#!/usr/bin/env python3
"""A node with an empty disk catches up with its peers, if the shard writes under 32 MiB during a copy.

The shard has 115 MiB and takes 0.5 MiB of writes per second. strace delays each write of the empty node n5 by 40 ms,
so that n5 needs about 19 s to save a state copy. With --control the delay is 15 ms, and n5 needs about 8 s.
"""

import json
import os
import shutil
import subprocess
import time

from common import BINARY, IS_CONTROL, WORK_DIRECTORY, format_address, run_cli, run_scenario, send_request, start_cluster, start_node, start_process, stop_processes, wait_until

WRITE_DELAY_MS = 15 if IS_CONTROL else 40
CATCH_UP_TIMEOUT_S = int(os.environ.get("CATCH_UP_TIMEOUT_S", "100"))
MAX_LAG_ENTRIES = 1000


def get_resident_peak_mib(process: subprocess.Popen) -> int:
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


def get_applied_index(port: int) -> int:
    """Return the applied index of the data shard on the node at port, or 0 if the node has no replica."""
    status, text = send_request(port, "/wqkv.v1.Admin/GetNodeStatus", {})
    shards = json.loads(text).get("shards", []) if status == 200 else []
    return max((int(shard.get("applied_index") or shard.get("appliedIndex") or 0) for shard in shards if shard.get("shard") == 1), default=0)


def check() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--replicas", "5", "--shards", "1"))
    exit_code, output = run_cli(ports, "bench", "--keys", "2000", "--value-size", "60000", "--key-prefix", "large/",
                                "--rate", "1", "--duration", "1s", "--history-keys", "0", timeout_s=60)
    if exit_code != 0:
        raise RuntimeError(f"bench exited with {exit_code}: {output[-300:]}")
    stop_processes(nodes[4:])
    shutil.rmtree(os.path.join(WORK_DIRECTORY, "n5"))
    load = start_process("bench", [BINARY, "bench", "--endpoints", format_address(ports[0]), "--keys", "1000", "--value-size", "1000", "--rate", "500",
                                   "--write-percent", "100", "--duration", f"{CATCH_UP_TIMEOUT_S + 10}s", "--history-keys", "0"])
    node = start_node("n5", ports[4])
    tracer = start_process("strace", ["strace", "-qq", "-f", "-o", os.devnull, "-p", str(node.pid),
                                      "-e", "trace=pwrite64", "-e", f"inject=pwrite64:delay_enter={WRITE_DELAY_MS}ms"])
    checkpoint_names = set()

    def is_caught_up() -> bool:
        if os.path.isdir(directory := os.path.join(WORK_DIRECTORY, "n5")):
            checkpoint_names.update(name for name in os.listdir(directory) if name.startswith("checkpoint-"))
        return 0 < get_applied_index(ports[0]) - MAX_LAG_ENTRIES < get_applied_index(ports[4])

    start_time = time.monotonic()
    has_caught_up = wait_until(is_caught_up, CATCH_UP_TIMEOUT_S)
    if any(process.poll() is not None for process in (load, node, tracer)):
        raise RuntimeError("bench, n5 or strace exited early")
    timeout_count = sum(open(os.path.join(WORK_DIRECTORY, f"n{index}.log")).read().count("made no progress") for index in range(1, 5))
    return has_caught_up, (f"n5 is {get_applied_index(ports[0]) - get_applied_index(ports[4])} entries behind after {time.monotonic() - start_time:.0f} s "
                           f"with /startupz {send_request(ports[4], '/startupz')[0]}; it saved "
                           f"{len(checkpoint_names)} state copies, senders logged {timeout_count} timeouts, peak resident memory {get_resident_peak_mib(node)} MiB")


run_scenario(check)
