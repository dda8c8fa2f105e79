#!/usr/bin/env bash
# Times transfers, and Adds as their reference. A line is one run of run-local.sh, on a new cluster.
#
#   [CASES='add-peak transfer-peak'] [DURATION=5s] bench/run-payments.sh WQKV_BINARY [bench flags]
set -euo pipefail
while read -r name flags; do
  [[ " ${CASES:-$name} " == *" $name "* ]] || continue
  # shellcheck disable=SC2086
  "$(dirname "$0")/run-local.sh" "$1" --warm-up 1s --duration "${DURATION:-5s}" --concurrency 8192 $flags "${@:2}" </dev/null |
    jq -r --arg name "$name" '"\($name): \(.ops_per_second)/s, \(.server_cpu_us_per_op) us, \(.write_ms | join("/")) ms, \(.failed) failed, verified \(.verified)"'
done <<CASES
add-150k --write-percent 100 --add-percent 100 --rate 150000
add-300k --write-percent 100 --add-percent 100 --rate 300000
add-peak --write-percent 100 --add-percent 100 --rate 0
transfer-150k --workload payments --rate 150000
transfer-300k --workload payments --rate 300000
transfer-peak --workload payments --rate 0
merchant-100k --workload payments --payment-pattern merchant --rate 100000
merchant-peak --workload payments --payment-pattern merchant --rate 0
payroll-100k --workload payments --payment-pattern payroll --rate 100000
payroll-peak --workload payments --payment-pattern payroll --rate 0
hold-peak --workload payments --hold-percent 100 --rate 0
idempotency-peak --workload payments --idempotency-keys --rate 0
CASES
