#!/usr/bin/env bash
# Grows a cluster on this machine from 7 to 42 nodes under load, then drains, removes, replaces
# and kills nodes. Prints the duration of each step, the spread of load, and the load generator's verdict.
set -euo pipefail
if (($# != 3)); then
  echo "usage: $0 BINARY NEW_DATA_DIRECTORY BASE_PORT" >&2
  exit 2
fi
binary=$1 data_directory=$2 base_port=$3
mkdir "$data_directory"
pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true; wait' EXIT
export WQKV_ENDPOINTS=127.0.0.1:$((base_port + 1)),127.0.0.1:$((base_port + 2))

list_addresses() { seq -f '127.0.0.1:%g' $((base_port + $1)) $((base_port + $2)); }

run_step() {
  local start_s=$SECONDS
  "$@" >>"$data_directory/steps.log" 2>&1
  echo "$((SECONDS - start_s)) s: ${*:2:3}"
}

print_spread() {
  "$binary" status --json | jq -r '[.nodes[] | select(.state == "active" and .health != "down")] |
    "  \(length) nodes; replicas \(map(.replica_count) | "\(min) to \(max)"); leaders \(map(.leader_count) | "\(min) to \(max)")"'
}

wait_for_rebuild() {
  until "$binary" status --json | jq -e --arg name "$1" '.nodes[] | select(.name == $name) | .replica_count == 0'; do sleep 1; done
}

for index in $(seq 1 43); do
  "$binary" server --name "n$index" --data-dir "$data_directory/n$index" --listen "127.0.0.1:$((base_port + index))" \
    --zone "z$((index % 3))" --max-procs 2 2>"$data_directory/n$index.log" &
  pids[index]=$!
done
sleep 2
mapfile -t initial < <(list_addresses 1 7)
mapfile -t added < <(list_addresses 8 42)
run_step "$binary" init "${initial[@]}" --shards 336 --rebuild-delay 10s
"$binary" bench --keys 1000000 --rate 10000 --duration "${DURATION:-4m}" --json >"$data_directory/report.json" 2>"$data_directory/bench.log" &
pids[0]=$!
until grep -q ops/s "$data_directory/bench.log"; do sleep 1; done

run_step "$binary" node add "${added[@]}"
sleep 10 # Leaders follow their replicas.
print_spread
run_step "$binary" node drain n5
run_step "$binary" node remove n5
run_step "$binary" node replace n6 "$(list_addresses 43 43)"
print_spread
kill -KILL "${pids[7]}"
run_step wait_for_rebuild n7
print_spread
kill -0 "${pids[0]}" || echo "the load ended before the last step: raise DURATION"
wait "${pids[0]}"
jq -c '{ops_per_second, failed, verified, read, write}' "$data_directory/report.json"
