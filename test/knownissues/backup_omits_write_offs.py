#!/usr/bin/env python3
"""A backup omits the unacknowledged write-offs of `recover reset-links`.

--new-cluster: `reset-links` of the restored cluster must list them too. --control: the old cluster is asked.
"""

import re
import sys
import time

from common import IS_CONTROL, call_method, run_cli, run_scenario, start_cluster, start_node, stop_processes, wait_for_status, wait_until
from faults import FIVE_REPLICAS, call_until_outcome, get_path, put_balance, read_disk_image, require_cli, restore_in_place, show_shard, wait_for_recovery

AMOUNT = 7654321


def check_in_doubt_list() -> tuple[bool, str]:
    ports, nodes = start_cluster(7, init_flags=FIVE_REPLICAS)
    members = {key: {member["node"] for member in show_shard(ports, key)["members"]} for key in (f"account/{index}" for index in range(40))}
    source = next(key for key in members if "n7" not in members[key])
    destination = next(key for key in members if "n7" in members[key])
    put_balance(ports[0], source, 10 * AMOUNT)
    put_balance(ports[0], destination, 0)

    def restart_cluster() -> None:
        nodes[:] = [start_node(f"n{index + 1}", port) for index, port in enumerate(ports)]
        wait_for_status(ports, "/healthz")

    # The copy has the debit, and no credit: three replicas of the destination are down.
    stopped_names = sorted(members[destination], key=lambda name: name in members[source])[:3]
    stop_processes([nodes[int(name[1:]) - 1] for name in stopped_names])
    live_port = ports[int(min(members[source] - set(stopped_names))[1:]) - 1]
    print("transfer:", call_method(live_port, "Transfer", {"from": source, "to": destination, "amount": AMOUNT, "idempotency_key": "doubted"}).get("code"))
    stop_processes(nodes)
    images = {f"n{number}": read_disk_image(f"n{number}") for number in range(1, 7)}
    restart_cluster()
    wait_for_recovery(ports)
    for index in range(3):  # these raise the link's floor
        call_until_outcome(ports[0], "Transfer", {"from": source, "to": destination, "amount": 1, "idempotency_key": f"later-{index}"})
        time.sleep(0.5)
    stop_processes(nodes)
    for name, image in images.items():
        restore_in_place(name, image)
    restart_cluster()
    time.sleep(1)
    require_cli(ports, "recover", "clear-lost-state", "--all")
    if not wait_until(lambda: str(AMOUNT) in run_cli(ports, "recover", "reset-links", "--dry-run")[1], 30):
        raise RuntimeError("no transfer is in doubt")

    require_cli(ports, "recover", "reset-links")
    if IS_CONTROL:
        return str(AMOUNT) in require_cli(ports, "recover", "reset-links", "--dry-run"), "the old cluster was asked"
    outputs = {"backup": require_cli(ports, "backup", get_path("backup"))}
    stop_processes(nodes)
    ports, _ = start_cluster(5, init_flags=(*FIVE_REPLICAS, "--for-restore"), first_index=10)
    outputs["restore"] = require_cli(ports, "restore", get_path("backup"))
    outputs["restore --dry-run"] = require_cli(ports, "restore", get_path("backup"), "--dry-run", "--json")
    if "--new-cluster" in sys.argv:
        outputs["reset-links"] = require_cli(ports, "recover", "reset-links", "--dry-run")
    missing = [name for name, text in outputs.items() if f"{AMOUNT}" not in re.findall(r"[0-9]+", text)]
    return not missing, f"the written-off transfer of {AMOUNT} is missing from: {', '.join(missing) or 'nothing'}"


run_scenario(check_in_doubt_list)
