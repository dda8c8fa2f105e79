#!/usr/bin/env bash
# Runs the Go tests of every module. Its arguments are flags of `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."

# On a busy machine, the simulator and the mutants exceed the default timeout of 10 minutes.
run_tests() { go test "$@" -timeout 60m "${flags[@]}"; }
flags=("$@")

# The simulator and the mutants occupy every core, so they follow the tests that use real sockets and clocks.
cpu_bound_pattern='/internal/testsupport/sim$|/test/mutation$'
mapfile -t real_time_packages < <(go list ./... | grep -Ev "$cpu_bound_pattern")
mapfile -t cpu_bound_packages < <(go list ./... | grep -E "$cpu_bound_pattern")

run_tests "${real_time_packages[@]}"
run_tests -C test/independent ./...
run_tests -C bench ./...
run_tests "${cpu_bound_packages[@]}"
