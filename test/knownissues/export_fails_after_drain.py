#!/usr/bin/env python3
"""K202: an export with a slow reader must outlast `node drain` of three healthy nodes. --control drains none."""

import subprocess
import time

from backup_helpers import build_command, build_path, run_checked
from cluster_helpers import get_name
from common import ENVIRONMENT, IS_CONTROL, processes, run_scenario, start_cluster
from faults import require_cli

ROW_COUNT = 30000


def check():
    ports, _ = start_cluster(9, init_flags=("--shards", "64"))
    with open(build_path("rows.csv"), "w") as file:
        file.write("key,value\n" + "".join(f"row{index:0100},1\n" for index in range(ROW_COUNT)))
    run_checked(ports, "import", build_path("rows.csv"))
    export = subprocess.Popen(build_command(ports, "export"), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=ENVIRONMENT)
    processes.append(export)
    time.sleep(3)  # The full pipe blocks the export.
    for port in [] if IS_CONTROL else ports[:3]:
        require_cli(ports, "node", "drain", get_name(port))
    time.sleep(15 if IS_CONTROL else 5)
    output, errors = export.communicate(timeout=60)
    row_count = output.count("\nrow")
    summary = f"the export exited with {export.returncode} after {row_count} of {ROW_COUNT} rows: {errors.strip().splitlines()[-1:]}"
    return export.returncode == 0 and row_count == ROW_COUNT, summary


run_scenario(check)
