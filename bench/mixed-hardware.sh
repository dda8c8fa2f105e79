#!/usr/bin/env bash
# Runs hot keys beside the wallet workload on nine nodes, three each of 1, 2 and 4 CPUs. Every hot key starts on a
# shard that a 1-CPU node leads. Needs Linux, jq and at least 24 CPUs, of which the generators get all but 21.
#
#   [RATE=...] [HOT_RATE=...] [SERVER_FLAGS=...] bench/mixed-hardware.sh WQKV_BINARY
set -euo pipefail
binary=$1 base_port=${BASE_PORT:-7400} rate=${RATE:-200000} hot_rate=${HOT_RATE:-40000}
directory=$(mktemp -d)
pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -r "$directory"' EXIT
export WQKV_ENDPOINTS=127.0.0.1:$((base_port + 9))

first_cpu=0
for index in {1..9}; do
  cpu_count=$((1 << (index - 1) / 3))
  # shellcheck disable=SC2086
  taskset -c $first_cpu-$((first_cpu + cpu_count - 1)) "$binary" server --name "n$index" --data-dir "$directory/n$index" \
    --listen 127.0.0.1:$((base_port + index)) --zone z$((index % 3)) ${SERVER_FLAGS:-} 2>"$directory/n$index.log" &
  pids+=($!)
  first_cpu=$((first_cpu + cpu_count))
done
"$binary" init "$(seq -s, -f '127.0.0.1:%g' $((base_port + 1)) $((base_port + 9)))" &>/dev/null

run_bench() { taskset -c $first_cpu-$(($(getconf _NPROCESSORS_ONLN) - 1)) "$binary" bench --json "$@"; }
get_leader() { "$binary" shard show --key "$1" --json | jq -r .leader; }

# find_keys NODE COUNT prints keys of different shards that NODE leads.
find_keys() {
  local index=0 shards=() shard
  while ((${#shards[@]} < $2)); do
    index=$((index + 1))
    shard=$("$binary" shard show --key "hot/$index" --json | jq "select(.leader == \"$1\").shard")
    [[ -z $shard || " ${shards[*]} " == *" $shard "* ]] || { shards+=("$shard"); echo "hot/$index"; }
  done
}

# run_hot_key LABEL KEY RATE SECONDS FIRST_STEADY_SECOND
run_hot_key() {
  run_bench --workload merchant --hot-key "$2" --hot-rate "$3" --hot-clients 64 --key-prefix "unused/$2/" --keys 1000 --rate 1 \
    --duration "$4s" --window "steady=$5-$4" 2>/dev/null |
    jq -r --arg name "$1" '"\($name): p99 \(.windows[].hot.p99_ms * 10 | round / 10) failed \(.failed) verified \(.verified)"' | tr '\n' ' '
  echo "leader $(get_leader "$2")"
}

steady_key=$(find_keys n1 1)
mapfile -t moving_keys < <(find_keys n2 3)
mapfile -t concurrent_keys < <(find_keys n3 3)
run_bench --keys 500000 --rate "$rate" --duration 40s --window quiet=0-3 --window hot=9-14 >"$directory/report.json" 2>"$directory/bench.log" &
wallet_pid=$!
until grep -q '^ *3s' "$directory/bench.log"; do sleep 0.2; done

run_hot_key "one key" "$steady_key" "$hot_rate" 10 5
for key in "${moving_keys[@]}"; do run_hot_key "moving key" "$key" "$hot_rate" 4 2; done
hot_pids=()
for key in "${concurrent_keys[@]}"; do
  run_hot_key "one of three keys" "$key" $((hot_rate / 2)) 9 5 >"$directory/${key#*/}.txt" &
  hot_pids+=($!)
done
wait "${hot_pids[@]}"
cat "$directory"/*.txt
wait $wallet_pid
jq -r '"other writes before and beside the one key: p99 \([.windows[].write.p99_ms * 10 | round / 10]) failed \(.failed) verified \(.verified)"' "$directory/report.json"
"$binary" status --shards --json | jq -r '"table changes: \([.shards[].epoch - 1] | add), elections: \([.shards[].term - 2] | add), leaders: \([.nodes[].leader_count])"'
