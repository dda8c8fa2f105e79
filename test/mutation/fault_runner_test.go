package mutation

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
	"bunting.example/wqkv/test/harness"
	"bunting.example/wqkv/test/history"
	"bunting.example/wqkv/test/workload"
)

// maxRunCount is far above the one or two runs that a mutant usually survives.
const maxRunCount = 20

// operationsPerRun is two seconds of the load. A run of a fixed duration would detect less on a busy machine.
const operationsPerRun = 8000

// The tests in package test run the same checks without a mutant.
func TestFaultRunnerCatchesPaymentMutants(t *testing.T) {
	for name, expected := range map[string]error{
		"credit_applied_on_every_delivery": history.ErrMoneyChanged,
		"transfer_answered_at_debit":       history.ErrNotLinearizable,
		"credit_without_snapshot_number":   history.ErrSnapshotSum,
	} {
		t.Run(name, func(t *testing.T) {
			if *overlayDirectory != "" {
				t.Skip("only overlays are written")
			}
			directory := t.TempDir()
			local := startMutantCluster(t, mutants[slices.IndexFunc(mutants, func(listed mutant) bool { return listed.name == name })], directory)
			for seed := range uint64(maxRunCount) {
				config := harness.RunConfig{Workload: workload.Config{Seed: seed, Rate: 4000, ClientCount: 32, SnapshotInterval: time.Millisecond}, OutputDirectory: directory, Logf: t.Logf}
				_, err := local.RecordRun(t.Context(), config, func(run *harness.Run) error {
					if err := run.WaitForOperations(t.Context(), operationsPerRun); err != nil {
						return err
					}
					return errors.Join(local.KillNodes(local.Nodes...), local.RestartNodes(t.Context(), local.Nodes...), run.WaitForProgress(t.Context()))
				})
				if t.Logf("run %d: %v", seed+1, err); errors.Is(err, expected) {
					return
				}
			}
			t.Fatalf("none of %d runs reported %q", maxRunCount, expected)
		})
	}
}

func startMutantCluster(t *testing.T, selected mutant, directory string) *harness.Local {
	binaryPath := filepath.Join(directory, "wqkv")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", writeOverlay(t, selected, directory), "-o", binaryPath, "../../cmd/wqkv")
	build.Env = append(build.Environ(), "GOCACHE="+baselineCache)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the mutant: %v\n%s", err, output)
	}
	local, err := harness.StartLocal(t.Context(), devcluster.Config{
		BinaryPath: binaryPath, DataDirectory: filepath.Join(directory, "cluster"), NodeCount: 5, BasePort: devcluster.AnyBasePort,
		Settings:        &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 8},
		ServerArguments: append(slices.Clone(harness.ServerArguments), "--runtime-dir", clustertest.CreateRuntimeDirectory(t)),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := local.Close(); err != nil {
			t.Error(err)
		}
	})
	return local
}
