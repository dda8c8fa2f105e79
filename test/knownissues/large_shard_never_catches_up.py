#!/usr/bin/env python3
"""A replica of a shard that takes over 45% of --memory-limit never catches up after a pause.

Five nodes have 320 MiB of state in one shard and a limit of 600 MiB, so none is limited. Two followers are
paused in turn while the shard takes 6 MiB of overwrites. Then one other node is killed, and a write is sent.
--control stores the same keys in 128 shards.
"""

import base64
import json
import os
import signal
import time

from common import IS_CONTROL, WORK_DIRECTORY, call_method, create_request_id, run_cli, run_scenario, send_request, start_cluster, stop_processes, wait_until

VALUE_BYTES = 60_000
KEY_COUNT = 5_200
OVERWRITE_COUNT = 100
CATCH_UP_TIMEOUT_S = 20


def import_values(ports: list[int]) -> None:
    path = os.path.join(WORK_DIRECTORY, "values.csv")
    with open(path, "w") as output:
        output.write("key,value\n")
        output.writelines(f"key/{index},{'x' * VALUE_BYTES}\n" for index in range(KEY_COUNT))
    exit_code, message = run_cli(ports, "import", path, "--verbatim", "--max-in-flight", "64", timeout_s=90)
    if exit_code != 0:
        raise RuntimeError(f"import exited with {exit_code}: {message}")
    os.remove(path)


def put_value(port: int, key: str, value: bytes) -> dict:
    return call_method(port, "Put", {"key": key, "binary_value": base64.b64encode(value).decode(), "overwrite": True, "request_id": create_request_id()})


def get_applied_index(port: int, shard: int) -> int:
    status, text = send_request(port, "/wqkv.v1.Admin/ShowShard", {"shard": shard, "local": True})
    return int(json.loads(text).get("applied_index", 0)) if status == 200 else 0


def show_shard(ports: list[int]) -> dict:
    exit_code, output = run_cli(ports, "shard", "show", "--key", "key/0", "--json")
    if exit_code != 0:
        raise RuntimeError(f"shard show exited with {exit_code}: {output}")
    return json.loads(output)


def count_log_lines(text: str) -> int:
    paths = [os.path.join(WORK_DIRECTORY, name) for name in os.listdir(WORK_DIRECTORY) if name.endswith(".log")]
    return sum(text in line for path in paths for line in open(path))


def check_catch_up() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, ["--memory-limit", "600MiB"], ["--replicas", "5", "--shards", "128" if IS_CONTROL else "1"])
    import_values(ports)
    time.sleep(3)
    exit_code, output = run_cli(ports, "status", "--check")
    if exit_code != 0 or "limited" in output:
        raise RuntimeError(f"the cluster is not healthy before the first pause: {output}")

    leader_index = int(show_shard(ports)["leader"][1:]) - 1
    follower_indexes = [index for index in range(5) if index != leader_index]
    lagging = []
    for index in follower_indexes[:2]:
        nodes[index].send_signal(signal.SIGSTOP)
        for _ in range(OVERWRITE_COUNT):
            if not put_value(ports[leader_index], "key/0", b"y" * VALUE_BYTES).get("applied"):
                raise RuntimeError("an overwrite failed while one follower was paused")
        time.sleep(1)
        nodes[index].send_signal(signal.SIGCONT)
        shard = show_shard([ports[leader_index]])
        start_time = time.monotonic()
        has_caught_up = wait_until(lambda: get_applied_index(ports[index], shard["shard"]) >= shard["applied_index"], CATCH_UP_TIMEOUT_S)
        print(f"n{index + 1}: caught up: {has_caught_up} after {time.monotonic() - start_time:.1f} s; "
              f"/startupz: {send_request(ports[index], '/startupz')[0]}", flush=True)
        if not has_caught_up:
            lagging.append(f"n{index + 1}")

    stop_processes([nodes[follower_indexes[2]]])
    answers = []
    is_writable = wait_until(lambda: answers.append(put_value(ports[leader_index], "key/0", b"z")) or answers[-1].get("applied"), 15)
    print("last write:", answers[-1])
    return not lagging and is_writable, (
        f"lagging {CATCH_UP_TIMEOUT_S} s after their pause: {lagging or 'none'}; {count_log_lines('refusing_new_data=true')} transitions to the memory limit; "
        f"a write with one of five nodes dead {'applies' if is_writable else 'fails for 15 s'}")


run_scenario(check_catch_up)
