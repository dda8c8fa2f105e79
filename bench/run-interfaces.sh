#!/usr/bin/env bash
# Times each interface on small and large inputs, in a closed loop. A line is one run of run-local.sh.
#
#   [INTERFACES='go stream grpc json'] [DURATION=5s] bench/run-interfaces.sh WQKV_BINARY
set -euo pipefail
for interface in ${INTERFACES:-go stream grpc json}; do
  while read -r name flags; do
    # shellcheck disable=SC2086
    "$(dirname "$0")/run-local.sh" "$1" --interface "$interface" --rate 0 --duration "${DURATION:-5s}" $flags </dev/null |
      jq -r --arg name "$interface $name" '"\($name): \(.ops_per_second) ops/s, \(.server_cpu_us_per_op) us/op, read p99 \(.read_ms[1]) ms, \(.failed) failed, verified \(.verified), memory \(.peak_memory_mib) MiB, disk \(.disk_mib) MiB"'
  done <<CASES
wallet --concurrency 2048
1KiB --concurrency 1024 --value-size 1024 --keys 50000
64KiB --concurrency 128 --value-size 65536 --keys 1000
payments --concurrency 2048 --workload payments --hold-percent 20
legs-4 --concurrency 2048 --workload payments --legs 4 --asset USD
legs-16 --concurrency 512 --workload payments --legs 16 --asset USD
batch-10 --concurrency 512 --write-percent 0 --workload batch-get --batch-size 10
batch-1000 --concurrency 32 --write-percent 0 --workload batch-get --batch-size 1000
scan-1000 --concurrency 32 --write-percent 0 --workload scan --batch-size 1000
CASES
done
