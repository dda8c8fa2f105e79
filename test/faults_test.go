package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/test/harness"
	"bunting.example/wqkv/test/history"
	"bunting.example/wqkv/test/workload"
)

func (c *testCluster) recordRun(config harness.RunConfig, scenario func(*harness.Run) error) harness.Report {
	c.t.Helper()
	config.OutputDirectory, config.Logf = c.directory, c.t.Logf
	report, err := c.RecordRun(c.t.Context(), config, scenario)
	requireNoError(c.t, err)
	return report
}

// requireNoFailedOperation runs step after step under load. Only a broken connection to a stopped node may fail an attempt.
func (c *testCluster) requireNoFailedOperation(steps ...func() error) {
	c.t.Helper()
	report := c.recordRun(harness.RunConfig{Workload: workload.Config{Timeout: 20 * time.Second}}, func(run *harness.Run) error {
		err := run.WaitForProgress(c.t.Context())
		for index := 0; index < len(steps) && err == nil; index++ {
			err = errors.Join(steps[index](), run.WaitForProgress(c.t.Context()))
		}
		return err
	})
	if failures := report.StoreFailures; len(failures) > 0 {
		c.t.Fatalf("%d attempts failed, among them %+v", len(failures), failures[:min(len(failures), 5)])
	}
}

func TestEveryFaultUnderForcedReweights(t *testing.T) {
	for _, replicaCount := range []uint32{5, 6, 7} {
		t.Run(fmt.Sprint(replicaCount, "-replicas"), func(t *testing.T) {
			c := startCluster(t, 7, replicaCount, "--recovery-timeout", "2s")
			config := harness.RunConfig{Workload: workload.Config{Seed: uint64(replicaCount)}, ReweightInterval: 100 * time.Millisecond}
			report := c.recordRun(config, func(run *harness.Run) error { return c.InjectFaults(t.Context(), run, harness.AllFaultKinds, 0) })
			if report.RefusedCount == 0 || report.ResolvedCount == 0 || report.ResolveCallCount == 0 || report.ResendCount == 0 || report.AnsweredCounts["go/update"] == 0 {
				t.Errorf("the run lacks a refusal, a resolved write, a repeat or an Update: %v", report)
			}
			if report.AnsweredCounts["export-snapshot/snapshot"] == 0 || report.RejectionCounts[client.ReasonDestinationNotFound] == 0 || report.RejectionCounts[client.ReasonHoldExpired] == 0 {
				t.Errorf("the run lacks a consistent snapshot, a refund or an expired hold: %v", report)
			}
			for _, name := range []string{"go", "grpc", "json", "stream"} {
				for _, method := range []string{"/get", "-batch/get", "/put", "/delete", "/add", "/transfer", "/capture", "/void"} {
					if report.AnsweredCounts[name+method] == 0 {
						t.Errorf("no %s was answered", name+method)
					}
				}
			}
		})
	}
}

func TestKillOfAllNodesLosesNoAcknowledgedWrite(t *testing.T) {
	c := startCluster(t, 7, 6)
	c.recordRun(harness.RunConfig{ReweightInterval: 20 * time.Millisecond, Workload: workload.Config{Rate: 2000}}, func(run *harness.Run) error {
		err := run.WaitForProgress(t.Context())
		for round := 0; round < 4 && err == nil; round++ {
			time.Sleep(500 * time.Millisecond)
			err = errors.Join(c.KillNodes(c.Nodes...), c.RestartNodes(t.Context(), c.Nodes...), run.WaitForProgress(t.Context()))
		}
		return err
	})
}

// The runner itself is under test: a write from outside the workload stands in for a wrong answer.
func TestHistoryIsCheckedWhenFinalReadsFail(t *testing.T) {
	c := startCluster(t, 5, 5)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := c.RecordRun(ctx, harness.RunConfig{OutputDirectory: c.directory, Logf: t.Logf}, func(run *harness.Run) error {
		defer cancel()
		requireNoError(t, run.WaitForProgress(ctx))
		outsider := c.openClient()
		for entry, err := range outsider.ScanAll(ctx, "faultrun/") {
			requireNoError(t, err)
			if strings.Contains(entry.Key, "/probe/") {
				_, err = outsider.Add(ctx, client.AddRequest{Key: entry.Key, Delta: 1000})
				requireNoError(t, err)
			}
		}
		return run.WaitForProgress(ctx)
	})
	if !errors.Is(err, workload.ErrFinalRead) || !errors.Is(err, history.ErrNotLinearizable) {
		t.Fatalf("RecordRun returned %v, expected %q and %q", err, workload.ErrFinalRead, history.ErrNotLinearizable)
	}
}

func TestRollingRestartFailsNoOperation(t *testing.T) {
	c := startCluster(t, 7, 6)
	var steps []func() error
	for _, node := range c.Nodes {
		steps = append(steps, func() error { return errors.Join(c.RestartNodes(t.Context(), node), c.WaitForRecovery(t.Context())) })
	}
	c.requireNoFailedOperation(steps...)
}
