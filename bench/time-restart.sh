#!/usr/bin/env bash
# Kills n3 of the cluster in CLUSTER_FILE, restarts it and prints the time until it is ready.
# For run-local.sh: AT_SECOND_20=bench/time-restart.sh. The node is stopped again after 15 s.
set -euo pipefail
read_field() { jq -r ".nodes[2].$1" "$CLUSTER_FILE"; }
url=$(read_field api_url)
key_count=$(curl -s "$url/metrics" | awk '$1 == "wqkv_keys" {printf "%d", $2}')
mapfile -t command < <(read_field 'command[]')

kill -KILL "$(read_field pid)"
timeout 10 tail --pid "$(read_field pid)" --sleep-interval 0.01 -f /dev/null
start_ms=$(date +%s%3N)
timeout 15 "${command[@]}" >>"$(read_field log_file)" 2>&1 &
until curl -sf -o /dev/null "$url/readyz"; do
  kill -0 $!
  sleep 0.05
done
echo "a node with $key_count keys was ready after $(($(date +%s%3N) - start_ms)) ms"
wait
