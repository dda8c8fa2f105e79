#!/usr/bin/env python3
"""Three exports of 80 MB from an idle cluster take under 9 s together. One node has a slow disk, except with --control."""

import time

from common import IS_CONTROL, WORK_DIRECTORY, run_cli, run_scenario, start_cluster


def check_exports() -> tuple[bool, str]:
    ports, _ = start_cluster(init_flags=("--shards", "32"))
    path, row_count = f"{WORK_DIRECTORY}/rows.csv", 10_000
    with open(path, "w") as file:
        file.write("key,value\n" + "".join(f"key{index},{'x' * 8000}\n" for index in range(row_count)))
    durations = []
    if not IS_CONTROL:
        run_cli(ports, "fault", "n1", "--disk-delay", "200ms")
    for arguments in [("import", path, "--allow-text", "--expect-rows", str(row_count), "--expect-sum", "0")] + [("export", "--sum")] * 3:
        start = time.time()
        exit_code, output = run_cli(ports, *arguments, timeout_s=60)
        if exit_code != 0:
            raise RuntimeError(output)
        durations.append(round(time.time() - start, 1))
    return sum(durations[1:]) < 9, f"the exports took {durations[1:]} s"


run_scenario(check_exports)
