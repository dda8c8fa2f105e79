#!/usr/bin/env bash
# Applies a schedule of faults to one local process. Every machine runs its own copy, so that
# faults begin together however large the cluster is. The node is addressed by WQKV_ENDPOINTS.
#
# Each FAULT is FROM:TO:KIND, in seconds after START_UNIX_SECONDS and in ascending order.
# KIND is "pause", or a flag of `wqkv fault` such as --network-delay=800ms.
set -euo pipefail
if (($# < 4)); then
  echo "usage: $0 BINARY NODE_NAME PID START_UNIX_SECONDS FAULT..." >&2
  exit 2
fi
binary=$1 node_name=$2 pid=$3 start_s=$4
shift 4

sleep_until() {
  sleep "$(awk -v target=$((start_s + $1)) -v now="$EPOCHREALTIME" 'BEGIN { print (target > now ? target - now : 0) }')"
}

for fault in "$@"; do
  IFS=: read -r from_s to_s kind <<<"$fault"
  sleep_until "$from_s"
  if [[ $kind == pause ]]; then
    kill -STOP "$pid"
    sleep_until "$to_s"
    kill -CONT "$pid"
  else
    "$binary" fault "$node_name" "$kind"
    sleep_until "$to_s"
    "$binary" fault "$node_name" --clear
  fi
done
