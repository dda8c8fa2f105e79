#!/usr/bin/env bash
# Runs a plan of largerun with every machine as a process of this one, with TLS, and prints the report.
# Faults that come from outside the machines do not occur.
set -euo pipefail
if (($# != 4)); then
  echo "usage: $0 WQKV_BINARY PLAN STORAGE_MACHINES GENERATORS" >&2
  exit 2
fi
wqkv=$1 plan=$2 storage_count=$3 generator_count=$4
observer_count=2
base_port=${BASE_PORT:-7400}
script_directory=$(cd "$(dirname "$0")" && pwd)
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

go build -C "$script_directory" -o "$directory/largerun" ./largerun
node_flags=()
for ((index = 0; index < storage_count * ${NODES_PER_MACHINE:-1}; index++)); do node_flags+=("--node=n$index"); done
"$wqkv" certs --dir "$directory/certs" --client admin=admin "${node_flags[@]}" >/dev/null

pids=()
for ((index = 0; index < storage_count + generator_count + observer_count; index++)); do
  "$directory/largerun" run --plan "$plan" --wqkv "$wqkv" --index $index --storage-machines "$storage_count" --generators "$generator_count" \
    --base-port "$base_port" --zone "z$((index % 3))" --certificates "$directory/certs" \
    --data "$directory/data" --output "$directory/output/$index" --reweight-script "$script_directory/force_reweights.py" &
  pids+=($!)
done
while sleep 1; do
  for ready_file in "$directory"/output/*/*.ready; do
    [ -e "$ready_file" ] || continue
    "$wqkv" add "largerun/$(basename "$ready_file" .ready)/signal" 1 --create --endpoints "https://127.0.0.1:$base_port" \
      --tls-ca "$directory/certs/ca.crt" --tls-cert "$directory/certs/admin.crt" --tls-key "$directory/certs/admin.key" && rm "$ready_file"
  done
done &
wait "${pids[@]}"
"$directory/largerun" report --plan "$plan" "$directory"/output/*
