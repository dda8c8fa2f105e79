#!/usr/bin/env python3
"""On a key with 5,000 Adds per second, Update fails at its timeout although the shard is healthy.

Options: --rate N (5000), --flush-ms N (2, the delay of each flush). --control sends the Adds to another key.
"""

import collections
import json
import subprocess

from common import IS_CONTROL, format_address, run_scenario, start_cluster
from outage_helpers import build_go_helper, get_option, set_fault


def check_update() -> tuple[bool, str]:
    helper = build_go_helper("update_beside_adds.go")
    ports, _ = start_cluster(6, init_flags=("--shards", "8"))
    for port in ports:
        set_fault(port, disk_delay=f"{int(get_option('--flush-ms', '2')) / 1000}s")
    report = json.loads(subprocess.run([helper, "-endpoints", ",".join(map(format_address, ports)), "-rate", get_option("--rate", "5000"),
                                        "-add-key", "merchant/2" if IS_CONTROL else "merchant/1"], check=True, stdout=subprocess.PIPE, timeout=60).stdout)
    print(dict(collections.Counter(report["failures"])))
    return not report["failures"], (f"Update: {report['succeeded']} succeeded and {len(report['failures'])} failed in {report['attempts']} attempts, "
                                    f"slowest {report['slowest_s']:.2f} s; Add: {report['applied_adds']} applied, {report['failed_adds']} failed")


run_scenario(check_update)
