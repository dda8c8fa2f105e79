#!/usr/bin/env bash
# Runs `wqkv bench` against a temporary seven-node cluster, and adds the CPU time per operation of the
# servers and of the client, and the servers' peak memory and disk use, to its figures. Needs Linux and jq.
#
#   [DEV_FLAGS=...] [CPUS_PER_NODE=3 [GENERATOR_CPUS=21-30]] [AT_SECOND_30='command'] bench/run-local.sh WQKV_BINARY [bench flags]
#
# CPUS_PER_NODE gives each node that many CPUs of its own, from CPU 0, and the generator GENERATOR_CPUS or the rest.
# Omit a CPU that takes the disk's interrupts: a loop of the generator falls behind there.
# AT_SECOND_n runs in the background after second n, with WQKV and WQKV_ENDPOINTS set.
set -euo pipefail
export WQKV=$1
shift
base_port=${BASE_PORT:-7400}
export WQKV_ENDPOINTS=http://127.0.0.1:$base_port
directory=$(mktemp -d)
export CLUSTER_FILE=$directory/cluster.json

# shellcheck disable=SC2086
"$WQKV" dev --data-dir "$directory" --base-port "$base_port" ${DEV_FLAGS:-} >"$directory/dev.log" 2>&1 &
dev_pid=$!
trap 'kill $dev_pid; wait $dev_pid; rm -rf "$directory"' EXIT
until [ -f "$CLUSTER_FILE" ]; do
  kill -0 $dev_pid || { cat "$directory/dev.log"; exit 1; }
  sleep 0.2
done
pids=$(jq '.nodes[].pid' "$CLUSTER_FILE")

if [ -n "${CPUS_PER_NODE:-}" ]; then
  first_cpu=0
  for pid in $pids; do
    taskset -acp "$first_cpu-$((first_cpu + CPUS_PER_NODE - 1))" "$pid" >/dev/null
    first_cpu=$((first_cpu + CPUS_PER_NODE))
  done
  taskset -cp "${GENERATOR_CPUS:-$first_cpu-$(($(nproc --all) - 1))}" $$ >/dev/null
fi

sum_proc_fields() { for pid in $pids; do cat "/proc/$pid/$1" 2>/dev/null || true; done | awk "$2 END {print sum + 0}"; }

# bench prints one progress line per second; the CPU time is sampled at each.
sample_cpu() {
  while read -r second rest; do
    [[ $second =~ ^[0-9]+s$ ]] || { [[ $second == *loading || $second == *verifying ]] || echo "$second $rest" >&2; continue; }
    sum_proc_fields stat '{sum += $14 + $15}' >>"$directory/cpu_ticks"
    awk '{print $14 + $15}' "/proc/$(<"$directory/client_pid")/stat" >>"$directory/client_ticks" 2>/dev/null || true
    action=AT_SECOND_${second%s}
    [ -z "${!action:-}" ] || bash -c "${!action}" >&2 &
  done
}
{ (echo $BASHPID >"$directory/client_pid" && exec "$WQKV" bench --json "$@") 2>&1 >"$directory/report.json" || true; } | sample_cpu

[ -z "${REPORT_FILE:-}" ] || cp "$directory/report.json" "$REPORT_FILE"
jq -c --slurpfile ticks "$directory/cpu_ticks" --slurpfile client_ticks "$directory/client_ticks" --argjson ticks_per_second "$(getconf CLK_TCK)" \
  --argjson memory_kib "$(sum_proc_fields status '/^VmHWM/ {sum += $2}')" --argjson disk_mib "$(du -sm "$directory" | cut -f1)" '
  def percentiles: if . then [.p50_ms, .p99_ms, .p999_ms] else null end;
  def count_cores: (.[-1] - .[0]) / $ticks_per_second / (length - 1);
  ($ticks | count_cores) as $cores | (.ops_per_second + (.hot.ops_per_second // 0)) as $total_rate
  | {ops_per_second: (.ops_per_second | round), failed, verified, server_cores: ($cores * 100 | round / 100),
     server_cpu_us_per_op: ($cores * 1e8 / $total_rate | round / 100),
     client_cpu_us_per_op: ($client_ticks | count_cores * 1e8 / $total_rate | round / 100),
     read_ms: (.read | percentiles), write_ms: (.write | percentiles), hot_ops_per_second: .hot.ops_per_second,
     hot_ms: (.hot | percentiles), peak_memory_mib: ($memory_kib / 1024 | round), $disk_mib}
  | del(.[] | nulls)' "$directory/report.json"
