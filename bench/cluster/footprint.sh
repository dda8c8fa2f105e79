#!/usr/bin/env bash
# Starts an idle cluster on this machine and prints each node's connections, CPU, memory and traffic.
set -euo pipefail
if (($# != 4)); then
  echo "usage: $0 BINARY NEW_DATA_DIRECTORY BASE_PORT NODES" >&2
  exit 2
fi
binary=$1 data_directory=$2 base_port=$3 node_count=$4
script_directory=$(dirname "$0")
mkdir "$data_directory"
pids=()
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true' EXIT
for index in $(seq 1 "$node_count"); do
  "$binary" server --name "n$index" --data-dir "$data_directory/n$index" --listen "127.0.0.1:$((base_port + index))" \
    --zone "z$((index % 3))" --max-procs 1 2>"$data_directory/n$index.log" &
  pids[index]=$!
done
disown -a
"$binary" init "$(seq -s, -f '127.0.0.1:%g' $((base_port + 1)) $((base_port + node_count)))"
sleep 5
start_s=$(date +%s)
for index in $(seq 2 $(((node_count + 14) / 15)) "$node_count"); do
  "$script_directory/sample_node.py" "127.0.0.1:$((base_port + index))" "${pids[index]}" >"$data_directory/n$index.samples" &
done
sleep 12
"$script_directory/summarize_nodes.py" "$start_s" $((start_s + 12)) "$data_directory"/*.samples | grep -v ^machine_
