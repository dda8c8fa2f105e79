#!/usr/bin/env python3
"""K166: `recover clear-lost-state --all` accepts copies whose last log blocks are zeroed, and acknowledged writes are lost.

--no-marker removes the flush markers, as a move to other machines does. --clean-stop ends the nodes with SIGTERM.
--uneven damages fewer blocks on each further node, and --garbage writes random bytes. --control damages nothing.
After a refusal, the script repeats the move with intact copies, which must pass.
"""

import base64
import glob
import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
import common  # noqa: E402

BLOCK_BYTES = 4096
NAMES = [f"n{index + 1}" for index in range(5)]
KEYS = [f"account/{index}" for index in range(30)]


def list_written_blocks(directory: str) -> list[tuple[str, int]]:
    """Return (path, offset) of each log block with a plausible batch sequence."""
    blocks = []
    for path in sorted(glob.glob(os.path.join(common.WORK_DIRECTORY, directory, "log-*"))):
        with open(path, "rb") as segment:
            content = segment.read()
        blocks += [(path, offset) for offset in range(BLOCK_BYTES, len(content), BLOCK_BYTES)
                   if 0 < int.from_bytes(content[offset + 16:offset + 24], "little") < 1 << 32]
    return blocks


def put_balances(port: int, balance: int) -> None:
    for key in KEYS:
        if not common.call_method(port, "Put", {"key": key, "balance": balance, "overwrite": True, "request_id": common.create_request_id()}).get("applied"):
            raise RuntimeError(f"the Put of {key} failed")


def move_and_clear(ports: list[int], suffix: str, kept_counts: list[int] | None) -> tuple[int, str, list]:
    for index, name in enumerate(NAMES):
        shutil.copytree(os.path.join(common.WORK_DIRECTORY, name), os.path.join(common.WORK_DIRECTORY, name + suffix))
        for path, offset in list_written_blocks(name + suffix)[kept_counts[index]:] if kept_counts else []:
            with open(path, "r+b") as segment:
                segment.seek(offset)
                segment.write(os.urandom(BLOCK_BYTES) if "--garbage" in sys.argv else bytes(BLOCK_BYTES))
    nodes = [common.start_node(name, port, directory=name + suffix) for name, port in zip(NAMES, ports)]
    common.wait_for_status(ports, "/healthz")
    common.run_cli(ports, "node", "add", *map(common.format_address, ports))
    return *common.run_cli(ports, "recover", "clear-lost-state", "--all"), nodes


def check_zeroed_tail() -> tuple[bool, str]:
    ports, nodes = common.start_cluster(5, init_flags=("--shards", "4", "--replicas", "5"))
    put_balances(ports[0], 100)
    while len(list_written_blocks("n1")) < 530:  # the next update of the manifest is then far away
        put_balances(ports[0], 100)
    time.sleep(1)
    kept_counts = [len(list_written_blocks(name)) + (5 * index if "--uneven" in sys.argv else 0) for index, name in enumerate(NAMES)]
    put_balances(ports[0], 200)
    common.stop_processes(nodes, signal.SIGTERM if "--clean-stop" in sys.argv else signal.SIGKILL)
    for path in glob.glob(os.path.join(common.RUNTIME_DIRECTORY, "*.flush")) if "--no-marker" in sys.argv else []:
        os.remove(path)
    exit_code, output, nodes = move_and_clear(ports, "-copy", None if common.IS_CONTROL else kept_counts)
    print(output.splitlines()[0])
    exit_codes = [exit_code]
    if exit_code != 0 and "--accept-damage" in output and not common.IS_CONTROL:
        time.sleep(2)
        common.stop_processes(nodes)
        exit_code, output, _ = move_and_clear(ports, "-second-copy", None)
        exit_codes.append(exit_code)
    if exit_code != 0:
        return False, f"intact copies were refused: {output}"
    common.wait_for_status(ports, "/readyz")
    lost_count = sum(int(base64.b64decode(common.call_method(ports[0], "Get", {"key": key})["value"])) != 200 for key in KEYS)
    return lost_count == 0, f"clear-lost-state exited with {exit_codes}; {lost_count} of {len(KEYS)} acknowledged writes are lost"


common.run_scenario(check_zeroed_tail)
