#!/usr/bin/env bash
# Builds the first release with the later fault injector and nothing else changed, for `scenario --binary`.
# Usage: build-first-release.sh OUTPUT_FILE
set -euo pipefail
output=$(realpath "$1")
release=2b31e5e
injector=8d0c235
cd "$(git rev-parse --show-toplevel)"
source_directory=$(mktemp -d)
trap 'rm -r "$source_directory"' EXIT
git archive $release | tar -x -C "$source_directory"
git archive $injector internal/fault internal/server/admin_fault.go api/wqkv/v1/admin.pb.go | tar -x -C "$source_directory"
git diff $injector~ $injector -- internal/server/admin_node.go | patch --silent --strip 1 --directory "$source_directory"
go build -C "$source_directory" -o "$output" ./cmd/wqkv
