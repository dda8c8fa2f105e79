package bulk

// An import that overwrites or creates keys can undo what clients did after an earlier run of the same file. Each shard
// therefore records the first run, with its own version at that time, before any row is written. See journal/k10-totals-and-truncated-imports.md.

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// ImportOptions say which keys an import may write.
type ImportOptions struct {
	// Overwrite replaces the value of a key that has not changed since the file's first run with this option.
	Overwrite bool
	// RecreateDeleted writes the keys that were deleted before the file's first run with this option. It implies CreateAbsent.
	RecreateDeleted bool
	// CreateAbsent writes a missing key without a tombstone, even if it may have been deleted before the file's first run with this option.
	CreateAbsent bool
	// IsNewRun makes this run count as the first.
	IsNewRun bool
	// HasAccounts means that some row is an account.
	HasAccounts bool
}

// RowDigest identifies a set of rows, in any order and file format. Shards store IDs that derive from it, so it must never change.
type RowDigest uint64

// AddRow adds a row whose key is not in the set yet.
func (d *RowDigest) AddRow(key, value []byte) { *d += RowDigest(xxh3.HashSeed(value, xxh3.Hash(key))) }

const (
	createAbsentFlag    = "create-absent"
	recreateDeletedFlag = "recreate-deleted"
)

// buildRunID keeps the runs with different flags apart: a file's first --recreate-deleted usually follows a run without it.
func (d RowDigest) buildRunID(flag string) command.ImportRunID {
	return command.ImportRunID(xxh3.Hash(codec.AppendUint64([]byte(flag), uint64(d))))
}

// buildTrackedRunID names the run that creates missing keys.
func (d RowDigest) buildTrackedRunID(recreatesDeleted bool) command.ImportRunID {
	if recreatesDeleted {
		return d.buildRunID(recreateDeletedFlag)
	}
	return d.buildRunID(createAbsentFlag)
}

// ImportPlan has the arguments of the rows of each data shard. Element i is that of shard i+1.
type ImportPlan []command.ImportArguments

// BuildUniformPlan returns a plan with the same arguments for every shard.
func (c Cluster) BuildUniformPlan(arguments command.ImportArguments) ImportPlan {
	return slices.Repeat(ImportPlan{arguments}, c.Router.GetMap().CountDataShards())
}

// BeginImport records the run of the rows with digest, if it can undo writes, and returns the plan for WriteRecords.
func (c Cluster) BeginImport(ctx context.Context, digest RowDigest, options ImportOptions) (ImportPlan, error) {
	createsAbsent := options.CreateAbsent || options.RecreateDeleted
	clusterMap := c.Router.GetMap()
	if options.HasAccounts && !clusterMap.Supports(protocol.Version6) {
		return nil, buildPreconditionError("the cluster is at protocol version %d, which has no accounts; finish the upgrade", clusterMap.ProtocolVersion)
	}
	if !clusterMap.Supports(protocol.Version5) {
		const cause = "the cluster is at protocol version 4, which %s. Finish the upgrade, or pass %s"
		switch {
		case !createsAbsent:
			return nil, buildPreconditionError(cause, "cannot tell a new key from a deleted one", "--create-absent --new-run to create both")
		case !options.IsNewRun:
			return nil, buildPreconditionError(cause, "cannot tell a repeated import from a first one", "--new-run to undo any later write")
		}
		return c.BuildUniformPlan(command.ImportArguments{Overwrite: options.Overwrite, Create: options.RecreateDeleted}), nil
	}
	plan := c.BuildUniformPlan(command.ImportArguments{Overwrite: options.Overwrite, Absent: command.AbsentRefused})
	switch {
	case !createsAbsent:
	case !clusterMap.Supports(protocol.Version6) && !options.IsNewRun:
		return nil, buildPreconditionError("the cluster is at protocol version 5, which cannot tell whether a missing key was deleted after this import first ran. " +
			"Finish the upgrade, or pass --new-run to create such keys too")
	case !clusterMap.Supports(protocol.Version6):
		plan = c.BuildUniformPlan(command.ImportArguments{Overwrite: options.Overwrite, Create: options.RecreateDeleted, Absent: command.AbsentAlwaysCreated})
	default:
		runs, err := c.beginRun(ctx, digest.buildTrackedRunID(options.RecreateDeleted), options.IsNewRun, command.TrackingBegins)
		if err != nil {
			return nil, err
		}
		for index, run := range runs {
			plan[index].Create = options.RecreateDeleted
			plan[index].Absent = command.AbsentCreated
			plan[index].TrackedStartVersion = run.startVersion
		}
	}
	if options.Overwrite {
		runs, err := c.beginRun(ctx, digest.buildRunID("overwrite"), options.IsNewRun, command.TrackingUnused)
		if err != nil {
			return nil, err
		}
		for index, run := range runs {
			plan[index].MaxVersion = run.startVersion
		}
	}
	if options.RecreateDeleted {
		// From version 6 the tracked run is that of this option, which implies CreateAbsent. Version 5 has no tracked run.
		flag := recreateDeletedFlag
		if clusterMap.Supports(protocol.Version6) {
			flag = createAbsentFlag
		}
		if _, err := c.beginRun(ctx, digest.buildRunID(flag), options.IsNewRun, command.TrackingUnused); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// EndImport lets the shards stop tracking deletions. Every row must have been answered, so that each key has a flag or a tombstone.
func (c Cluster) EndImport(ctx context.Context, digest RowDigest, plan ImportPlan) error {
	if plan[0].Absent != command.AbsentCreated {
		return nil
	}
	_, err := c.sendBeginImport(ctx, func(index int) command.BeginImportArguments {
		return command.BeginImportArguments{
			RunID: digest.buildTrackedRunID(plan[0].Create), ExpectedStartVersion: plan[index].TrackedStartVersion, Tracking: command.TrackingEnds,
		}
	})
	return err
}

// shardRun is a run as one shard has recorded it.
type shardRun struct {
	// startVersion is never 0.
	startVersion uint64
	isRepeat     bool
}

// beginRun records the run on every shard that lacks it or, with isNewRun, on all.
func (c Cluster) beginRun(ctx context.Context, id command.ImportRunID, isNewRun bool, tracking command.DeletionTracking) ([]shardRun, error) {
	inspection := command.BeginImportArguments{RunID: id, IsInspection: true}
	inspected, err := c.sendBeginImport(ctx, func(int) command.BeginImportArguments { return inspection })
	if err != nil {
		return nil, err
	}
	runs := make([]shardRun, len(inspected))
	for index, state := range inspected {
		runs[index].isRepeat = state.StartVersion != 0 && !isNewRun
		if state.StartVersion == 0 && state.IsFull && !isNewRun {
			return nil, buildPreconditionError("the cluster remembers only its last %d imports with --overwrite, --create-absent or --recreate-deleted, "+
				"so this one could repeat an earlier one. Pass --new-run if it may undo later writes", command.MaxImportRuns)
		}
	}
	begun, err := c.sendBeginImport(ctx, func(index int) command.BeginImportArguments {
		return command.BeginImportArguments{
			RunID: id, IsInspection: runs[index].isRepeat, ExpectedStartVersion: inspected[index].StartVersion, Tracking: tracking,
		}
	})
	if err != nil {
		return nil, err
	}
	for index, state := range begun {
		if state.StartVersion == 0 { // as a MaxVersion, it would mean no limit
			return nil, buildPreconditionError("a concurrent import has replaced the record of this one in shard %d", index+1)
		}
		runs[index].startVersion = state.StartVersion
	}
	return runs, nil
}

func (c Cluster) sendBeginImport(ctx context.Context, buildArguments func(index int) command.BeginImportArguments) ([]command.ImportRunState, error) {
	results, err := c.RunOnDataShards(ctx, func(shard quorum.ShardID) *command.Command {
		return new(buildArguments(int(shard) - 1).BuildCommand())
	})
	states := make([]command.ImportRunState, len(results))
	for index := 0; index < len(results) && err == nil; index++ {
		states[index], err = command.DecodeImportRunState(results[index].Value)
	}
	return states, err
}

// PreconditionError means that the state of the cluster rules out an import with its options. No row was written.
type PreconditionError struct{ error }

func buildPreconditionError(format string, arguments ...any) error {
	return PreconditionError{fmt.Errorf(format, arguments...)}
}
