package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	"bunting.example/wqkv/client"
)

const restoredRepeatCount = 400

// snapshotSummary is the output of `wqkv export --sum` and `wqkv backup`.
type snapshotSummary struct {
	Consistency string `json:"consistency"`
	Held        int64  `json:"held,string"`
	InTransit   int64  `json:"in_transit,string"`
	Unmatched   any    `json:"unmatched"`
}

// runSnapshotCommand accepts the exit code 3 of a copy that was kept with the consistency "transfers".
func runSnapshotCommand(ctx context.Context, c *cluster.Cluster, arguments ...string) (summary snapshotSummary, err error) {
	output, err := c.RunCommand(ctx, append(arguments, "--json")...)
	exitError, hasExited := errors.AsType[*exec.ExitError](err)
	if err != nil && (!hasExited || exitError.ExitCode() != 3) {
		return summary, err
	}
	if decodeError := json.Unmarshal(output, &summary); decodeError != nil {
		return summary, decodeError
	}
	if summary.Consistency == "transfers" && summary.Unmatched == nil {
		return summary, nil
	}
	return summary, err
}

func (r *run) exportCluster(ctx context.Context, c *cluster.Cluster, flags ...string) (record.Snapshot, error) {
	path, start := r.getPath("export.jsonl"), r.getTime()
	summary, err := runSnapshotCommand(ctx, c, append([]string{"export", path, "--sum", "--overwrite", "--retry-timeout", "10s"}, flags...)...)
	if err != nil {
		return record.Snapshot{}, err
	}
	snapshot := record.Snapshot{Interval: record.Interval{Start: start, End: r.getTime()},
		Consistency: summary.Consistency, Held: summary.Held, InTransit: summary.InTransit, Values: map[string]string{}}
	content, err := os.ReadFile(path)
	for line := range bytes.Lines(content) {
		var row struct{ Key, Value string }
		if err := json.Unmarshal(line, &row); err != nil {
			return snapshot, err
		}
		snapshot.Values[row.Key] = row.Value
	}
	return snapshot, err
}

// exportSnapshot ignores a failed export, since many phases leave no quorum. With a short pause or none, it must still conserve money.
func (r *run) exportSnapshot() {
	if snapshot, err := r.exportCluster(r.ctx, r.cluster, pickRandom([][]string{nil, {"--max-pause", "5ms"}, {"--max-pause", "0s"}})...); err == nil {
		r.updateRecord(func(rec *record.Record) { rec.Snapshots = append(rec.Snapshots, snapshot) })
	}
}

// backUpBesideDeadNode takes the backup that restoreBackup checks.
func (r *run) backUpBesideDeadNode() error {
	// The short holds are past their expires_at at the restore, which gives them the time that they had left.
	for index := range 40 {
		hold, _ := r.openLongHold([]time.Duration{15 * time.Second, time.Hour}[index%2])
		r.backedUpHolds = append(r.backedUpHolds, hold)
	}
	defer func() {
		for _, hold := range r.backedUpHolds {
			r.clients.Go(func() { r.closeHold(copyIdentity(record.Void, hold), copyIdentity(record.Capture, hold)) })
		}
	}()
	cluster.KillNodes(r.shuffleMembers()[:1])
	start := r.getTime()
	summary, err := runSnapshotCommand(r.ctx, r.cluster, "backup", r.getPath("backup"))
	if err == nil {
		r.backup = record.Snapshot{Interval: record.Interval{Start: start, End: r.getTime()}, Consistency: summary.Consistency}
	}
	return err
}

// restoreBackup restores into a cluster with another shard count, reads it, and repeats writes from before the backup.
func (r *run) restoreBackup(ctx context.Context) error {
	restored, err := cluster.Create(ctx, cluster.Config{Binary: r.binary, Directory: r.getPath("restored"), Host: r.cluster.Host,
		BasePort: r.basePort + 100, NodeCount: 5, ReplicaCount: 5, ShardCount: 7, InitFlags: []string{"--for-restore"}})
	defer func() { r.record.Crashes = append(r.record.Crashes, restored.Close()...) }()
	if err != nil {
		return err
	}
	if _, err := restored.RunCommand(ctx, "restore", r.getPath("backup")); err != nil {
		return err
	}
	var snapshot record.Snapshot
	if err := cluster.WaitUntil(ctx, 30*time.Second, func() (err error) {
		if snapshot, err = r.exportCluster(ctx, restored); err == nil && snapshot.InTransit != 0 {
			return fmt.Errorf("amount %d is still in transit", snapshot.InTransit)
		}
		return err
	}); err != nil {
		return err
	}
	snapshot.Interval, snapshot.Consistency, snapshot.IsRestored = r.backup.Interval, r.backup.Consistency, true
	r.record.Snapshots = append(r.record.Snapshots, snapshot)

	store, err := client.New(ctx, client.Config{Endpoints: restored.ListEndpoints(), ClusterID: restored.ID})
	if err != nil {
		return err
	}
	defer store.Close()
	send := func(request record.Request) record.Call {
		callContext, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		call := record.Call{Request: request, Interface: "go", Interval: record.Interval{Start: r.getTime()}}
		call.Response = driver.GoClient{Client: store}.Send(callContext, request)
		call.End = r.getTime()
		return call
	}
	restoredHoldCalls := make([][]record.Call, len(r.backedUpHolds))
	var group sync.WaitGroup
	for index, hold := range r.backedUpHolds {
		group.Go(func() { restoredHoldCalls[index] = []record.Call{send(hold), send(copyIdentity(record.Capture, hold))} })
	}
	group.Wait()
	r.record.RestoredHoldCalls = slices.Concat(restoredHoldCalls...)
	// The latest writes before the backup are the most likely to be missing from it.
	for index := len(r.record.Calls) - 1; index >= 0 && len(r.record.RestoredCalls) < restoredRepeatCount; index-- {
		call := r.record.Calls[index]
		isRepeatable := call.Method == record.Transfer || call.Method == record.Add && strings.HasPrefix(call.Key, record.TallyPrefix)
		if isRepeatable && call.IsFinal() && call.Reason != "canceled" && call.End < r.backup.Start {
			r.record.RestoredCalls = append(r.record.RestoredCalls, send(call.Request))
		}
	}
	return r.probeOldForms(restored)
}
