#!/usr/bin/env bash
# Kills one zone of a cluster on this machine under load, for six rebuild delays, and counts the replicas
# that move. As a control it then kills a single node, whose replicas must be rebuilt.
set -euo pipefail
if (($# != 4)); then
  echo "usage: $0 BINARY NEW_DATA_DIRECTORY BASE_PORT NODES" >&2
  exit 2
fi
binary=$1 data_directory=$2 base_port=$3 node_count=$4 rebuild_delay_s=5
mkdir "$data_directory"
pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true; wait' EXIT
export WQKV_ENDPOINTS=127.0.0.1:$((base_port + 1)),127.0.0.1:$((base_port + 2))

start_node() {
  "$binary" server --name "n$1" --data-dir "$data_directory/n$1" --listen "127.0.0.1:$((base_port + $1))" \
    --zone "z$(($1 % 3))" --max-procs 2 2>>"$data_directory/n$1.log" &
  pids[$1]=$!
}

list_replicas() {
  "$binary" status --shards --json | jq -r '.shards[] | "\(.shard // 0) \(.members[].node)"' | sort
}

print_moves() {
  sleep $((6 * rebuild_delay_s))
  echo "$1: $(list_replicas | comm -13 "$data_directory/replicas" - | wc -l) of $(wc -l <"$data_directory/replicas") replicas moved"
}

for index in $(seq 1 "$node_count"); do start_node "$index"; done
"$binary" init "$(seq -s, -f '127.0.0.1:%g' $((base_port + 1)) $((base_port + node_count)))" --rebuild-delay "${rebuild_delay_s}s"
"$binary" bench --keys 200000 --rate 5000 --duration 110s --json >"$data_directory/report.json" 2>"$data_directory/bench.log" &
pids[0]=$!
until grep -q ops/s "$data_directory/bench.log"; do sleep 1; done
list_replicas >"$data_directory/replicas"

for index in $(seq 3 3 "$node_count"); do kill -KILL "${pids[index]}"; done
print_moves "zone down"
# The nodes of a zone do not return at the same instant.
for index in $(seq 3 3 "$node_count"); do
  start_node "$index"
  sleep 0.5
done
print_moves "zone restarted"
kill -KILL "${pids[4]}"
print_moves "n4 down, with $(grep -c ' n4$' "$data_directory/replicas") replicas"
wait "${pids[0]}"
jq -c '{ops_per_second, failed, verified, read, write}' "$data_directory/report.json"
