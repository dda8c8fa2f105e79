#!/usr/bin/env python3
"""An Update whose function takes 100 ms times out beside 200 payments per second from its key that return their money.

No node has a fault. The payments are holds that expire, or with --rejected transfers to a missing key. --control: they are applied transfers.
"""

import json
import subprocess
import sys

from common import IS_CONTROL, format_address, run_scenario, start_cluster
from outage_helpers import build_go_helper


def check_updates() -> tuple[bool, str]:
    helper = build_go_helper("refund_update_load.go")
    ports, _ = start_cluster(5, init_flags=("--shards", "2", "--replicas", "5"))
    payment_flags = [] if IS_CONTROL else ["-to", "missing"] if "--rejected" in sys.argv else ["-hold-timeout", "1s"]
    command = [helper, "-endpoints", ",".join(map(format_address, ports)), *payment_flags]
    report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=60).stdout)
    print(report)
    return report["failure_count"] == 0, f"Updates on a healthy cluster: {report['success_count']} succeeded, {report['failure_count']} failed"


run_scenario(check_updates)
