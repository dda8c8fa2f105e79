#!/usr/bin/env bash
# Runs the full independent check of this checkout. See README.md.
#
# Usage: test/independent/run-all.sh OUTPUT_DIRECTORY [STAGE...]
#
# Each stage writes STAGE.log there. Its data directories and node logs are kept only if it fails.
set -u

all_stages=(faults payments resends large-faults large-payments)
if (($# == 0)); then
  echo "usage: $0 OUTPUT_DIRECTORY [STAGE...], where STAGE is one of: ${all_stages[*]} machines" >&2
  exit 2
fi
mkdir -p "$1" && output_directory=$(realpath "$1") && cd "$(dirname "$0")" || exit 2
shift
stages=("${@:-${all_stages[@]}}")

# Each cluster has a process of its own. In a shared one, the overload of one cluster starves the clients of the others.
run_faults() {
  local process_ids=() status=0
  for replica_count in 5 6 7; do
    go run . -replicas "$replica_count" -output "$1/replicas-$replica_count" &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do
    wait "$process_id" || status=1
  done
  return "$status"
}

run_stage() {
  local directory=$output_directory/$1
  mkdir "$directory" || return
  case $1 in
    faults) run_faults "$directory" ;;
    payments) go test ./payments -v -count 1 -timeout 1h -full -output "$directory" ;;
    resends) go test ./resends -v -count 1 -timeout 1h -parallel 3 -replicas 5,6,7 -output "$directory" ;;
    # One machine cannot overload 100 nodes and run them too. The other skipped phases have small clusters of their own.
    large-faults) go run . -replicas 6 -nodes 100 -shards 128 -skip 'overload|replaced-minority|short-retention|bench' -output "$directory/replicas-6" ;;
    large-payments) go test ./payments -v -count 1 -timeout 1h -full -nodes 100 -run 'TestEveryFault/replicas=5' -output "$directory" ;;
    # This stage needs root, so it is not among the default ones.
    machines)
      go test ./payments -v -count 1 -timeout 1h -machines -run 'PowerLoss|Clocks|Flushes' -output "$directory" &&
        go run . -machines -output "$directory/faults"
      ;;
    *) echo "unknown stage $1, expected one of: ${all_stages[*]} machines" && false ;;
  esac && rm -r "$directory"
}

exit_code=0
for stage in "${stages[@]}"; do
  SECONDS=0
  if run_stage "$stage" >"$output_directory/$stage.log" 2>&1; then
    echo "PASS $stage in $SECONDS s"
  else
    echo "FAIL $stage in $SECONDS s: see $output_directory/$stage.log"
    exit_code=1
  fi
done
exit "$exit_code"
