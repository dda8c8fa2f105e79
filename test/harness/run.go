package harness

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/test/history"
	"bunting.example/wqkv/test/workload"
)

const checkTimeout = 5 * time.Minute

// RunConfig describes a recorded run.
type RunConfig struct {
	// Workload needs no Endpoints or TLS.
	Workload workload.Config
	// ReweightInterval is the mean time between forced vote changes; 0 forces none.
	ReweightInterval time.Duration
	// OutputDirectory receives the history, and the visualization of a violation.
	OutputDirectory string
	Logf            func(format string, arguments ...any)
}

// Run is a workload in progress.
type Run struct {
	RunConfig
	clients    *workload.Workload
	clusterMap *placement.Map
}

// Report is the result of a run.
type Report struct {
	history.Summary
	ReweightCount int
}

// RecordRun runs scenario under load. It then checks the history and the replicas' digests, for which the cluster must be healed.
func (r *Remote) RecordRun(ctx context.Context, config RunConfig, scenario func(*Run) error) (report Report, err error) {
	config.Workload.Endpoints, config.Workload.TLS = r.Endpoints, r.TLS
	run := &Run{RunConfig: config}
	if run.clusterMap, err = r.FetchMap(ctx); err != nil {
		return report, err
	}
	if run.clients, err = workload.Start(ctx, config.Workload); err != nil {
		return report, err
	}
	defer run.clients.Close()
	reweightContext, stopReweights := context.WithCancel(ctx)
	defer stopReweights()
	reweightCounts := make(chan int, 1)
	if config.ReweightInterval > 0 {
		go func() {
			reweightCounts <- r.forceReweights(reweightContext, run.clusterMap, config.Workload.Seed, config.ReweightInterval)
		}()
	} else {
		reweightCounts <- 0
	}
	scenarioErr := scenario(run)
	stopReweights()
	report.ReweightCount = <-reweightCounts

	finishContext, cancel := context.WithTimeout(ctx, ProgressTimeout)
	defer cancel()
	recorded, err := run.clients.Finish(finishContext)
	report.Summary = recorded.Summarize()
	config.Logf("%d forced reweights, %v", report.ReweightCount, report.Summary)
	// A stall must not hide a wrong answer, so the history is checked after every kind of failure.
	err = errors.Join(scenarioErr, err, saveHistory(recorded, config.OutputDirectory))
	if config.ReweightInterval > 0 && report.ReweightCount == 0 {
		err = errors.Join(err, errors.New("no forced reweight was committed"))
	}
	if errors.Is(err, workload.ErrFinalRead) {
		return report, errors.Join(err, recorded.CheckAnswers(checkTimeout, config.OutputDirectory))
	}
	return report, errors.Join(err, recorded.Check(checkTimeout, config.OutputDirectory), r.CompareDigests(ctx))
}

// WaitForOperations waits until the workload has recorded count operations.
func (r *Run) WaitForOperations(ctx context.Context, count int) error {
	return WaitUntil(ctx, func(context.Context) error {
		if recordedCount := r.clients.CountOperations(); recordedCount < count {
			return fmt.Errorf("%d operations have ended, expected %d", recordedCount, count)
		}
		return nil
	})
}

func saveHistory(recorded history.History, outputDirectory string) error {
	file, err := os.Create(filepath.Join(outputDirectory, "history.jsonl"))
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	return errors.Join(recorded.WriteJSONLines(writer), writer.Flush(), file.Close())
}

// WaitForProgress requires new answers from every data shard and through every interface within ProgressTimeout.
func (r *Run) WaitForProgress(ctx context.Context) error {
	_, err := r.waitForUnblockedShards(ctx, func(context.Context) []quorum.ShardID { return nil })
	return err
}

func (r *Run) waitForUnblockedShards(ctx context.Context, listBlockedShards func(context.Context) []quorum.ShardID) (skipped []quorum.ShardID, err error) {
	ctx, cancel := context.WithTimeout(ctx, ProgressTimeout)
	defer cancel()
	return r.clients.WaitForProgress(ctx, r.clusterMap, listBlockedShards)
}
