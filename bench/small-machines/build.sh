#!/usr/bin/env bash
# Builds the wqkv of SOURCE_DIRECTORY, of any release, with the pacing that a small machine selects on a slow network:
# rounds 2 ms apart. On loopback a node would not pace its rounds, and would send three times the frames.
#
#   bench/small-machines/build.sh SOURCE_DIRECTORY OUTPUT_BINARY
set -euo pipefail
source_directory=$(realpath "$1") output=$(realpath "$2")
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
original=$source_directory/internal/core/engine/pacing.go
sed '/^func (e \*Engine) ComputePacing(/a return Pacing{Round: maxSmallMachineInterval}' "$original" >"$directory/pacing.go"
if cmp -s "$original" "$directory/pacing.go"; then
  echo "$original has no method Engine.ComputePacing" >&2
  exit 1
fi
echo "{\"Replace\": {\"$original\": \"$directory/pacing.go\"}}" >"$directory/overlay.json"
go build -C "$source_directory" -buildvcs=false -overlay "$directory/overlay.json" -o "$output" ./cmd/wqkv
