#!/usr/bin/env python3
"""`wqkv import` over an uplink of RATE_MBIT must finish within a few times the transmission time of its file.

It needs root, iproute2 and util-linux, and runs in two new network namespaces. The control has an unlimited uplink.
"""

import json
import os
import subprocess
import time

import common
import limited_uplink

RATE_MBIT = int(os.environ.get("RATE_MBIT", "10"))
VALUE_BYTES = int(os.environ.get("VALUE_BYTES", "60000"))
ROW_COUNT = int(os.environ.get("ROW_COUNT", "300"))
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", "75"))


def check_import() -> tuple[bool, str]:
    prefix = limited_uplink.create_client_namespace(None if common.IS_CONTROL else RATE_MBIT)
    ports, addresses, _ = limited_uplink.start_reachable_cluster()
    path = os.path.join(common.WORK_DIRECTORY, "rows.jsonl")
    with open(path, "w") as rows:
        for index in range(ROW_COUNT):
            print(json.dumps({"key": f"row/{index:07}", "value": "x" * VALUE_BYTES}), file=rows)
    start_time = time.monotonic()
    importer = common.start_process("import", [*prefix, common.BINARY, "import", path, "--endpoints", ",".join(addresses)])
    common.wait_until(lambda: importer.poll() is not None, TIMEOUT_S)
    exit_code, elapsed_s = importer.poll(), time.monotonic() - start_time
    common.stop_processes([importer])
    with open(os.path.join(common.WORK_DIRECTORY, "import.log")) as log_file:
        print(log_file.read()[-600:])
    stored_count, cursor = 0, ""
    while True:
        page = common.call_method(ports[0], "Scan", {"cursor": cursor, "limit": 10000})
        stored_count, cursor = stored_count + len(page["entries"]), page["cursor"]
        if not cursor:
            break
    sent_bytes = json.loads(subprocess.check_output("ip -json -statistics link show server".split()))[0]["stats64"]["rx"]["bytes"]
    file_bytes = os.path.getsize(path)
    return exit_code == 0 and stored_count == ROW_COUNT, (
        f"exit code {exit_code} after {elapsed_s:.0f} s; {stored_count} of {ROW_COUNT} rows stored; {sent_bytes / 1e6:.0f} MB sent for a file of "
        f"{file_bytes / 1e6:.0f} MB, which takes {file_bytes * 8 / RATE_MBIT / 1e6:.0f} s at {RATE_MBIT} Mbit/s")


common.run_scenario(check_import)
