package backup

// A restore records its state in the system shard, in this order:
//
//  1. "started", only in a cluster without keys, and before any other write;
//  2. a Fence on every data shard, and then a create-only Put of every key;
//  3. "finished".
//
// A rerun repeats step 2 after "started", and writes nothing after "finished",
// when it would bring back keys that clients have deleted.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/bulk"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
)

// The value of stateKey is one of the prefixes, followed by the manifest's checksum.
const (
	stateKey       = "restore"
	startedPrefix  = "started "
	finishedPrefix = "finished "
)

var (
	// errOtherData reports a cluster with data that is not from the backup.
	errOtherData = errors.New("the cluster has other data; restore into a new cluster")
	// ErrAlreadyRestored reports that an earlier restore of this backup has finished.
	ErrAlreadyRestored = errors.New("this backup has already been restored into the cluster; nothing was written")
)

// RestoreOptions configure Restore.
type RestoreOptions struct {
	// MaxInFlight is that of bulk.WriteOptions.
	MaxInFlight int
}

// Restore writes the backup to a new cluster, or resumes an interrupted restore of it.
func (b *Backup) Restore(ctx context.Context, cluster bulk.Cluster, options RestoreOptions) (summary bulk.WriteSummary, err error) {
	if err := b.claimCluster(ctx, cluster); err != nil {
		return summary, err
	}
	if err := b.waitForHorizon(ctx); err != nil {
		return summary, err
	}
	if err := b.fenceShards(ctx, cluster); err != nil {
		return summary, fmt.Errorf("fence the shards: %w", err)
	}
	summary, err = cluster.WriteRecords(ctx, bulk.WriteOptions{MaxInFlight: options.MaxInFlight}, func(write func(bulk.Record) error) error {
		return b.visitEntries(ctx, "restoring", func(entry *wqkvv1.Entry) error {
			return write(bulk.Record{Key: []byte(entry.GetKey()), Value: entry.GetValue()})
		})
	})
	if err != nil {
		return summary, fmt.Errorf("the restore is incomplete; run the same command to resume it: %w", err)
	} else if summary.ConflictCount > 0 {
		return summary, fmt.Errorf("a client wrote %d keys during the restore, such as %q: %w", summary.ConflictCount, summary.FirstConflicts[0].Key, errOtherData)
	}
	_, err = accessState(ctx, cluster, command.Command{Kind: command.Put, Value: []byte(finishedPrefix + b.Manifest.Checksum), Overwrite: true})
	return summary, err
}

// claimCluster returns nil once the cluster's state is "started" with this backup.
func (b *Backup) claimCluster(ctx context.Context, cluster bulk.Cluster) error {
	started := startedPrefix + b.Manifest.Checksum
	state, err := accessState(ctx, cluster, command.Command{Kind: command.Get})
	if err != nil {
		return err
	}
	if state.Status == command.StatusNotFound {
		err := cluster.ScanEntries(ctx, "", func(entry command.ScanEntry) error {
			return fmt.Errorf("key %q exists: %w", entry.Key, errOtherData)
		})
		if err != nil {
			return err
		}
		// The cluster refuses this write if our clock is far off, before that clock can set the horizon.
		if state, err = accessState(ctx, cluster, command.Command{Kind: command.Put, Value: []byte(started)}); err != nil || state.Status == command.StatusOK {
			return err
		}
	}
	switch value := string(state.Value); value {
	case started:
		return b.checkExistingKeys(ctx, cluster)
	case finishedPrefix + b.Manifest.Checksum:
		return ErrAlreadyRestored
	default:
		step, checksum, _ := strings.Cut(value, " ")
		return fmt.Errorf("a restore of backup %.12s has %s: %w", checksum, step, errOtherData)
	}
}

// checkExistingKeys returns errOtherData unless the cluster's keys and values are a subset of the backup.
func (b *Backup) checkExistingKeys(ctx context.Context, cluster bulk.Cluster) error {
	var existing bulk.HashSet
	var unmatchedCount atomic.Int64
	err := cluster.ScanEntries(ctx, "", func(entry command.ScanEntry) error {
		existing.AddHash(xxh3.HashSeed(entry.Value, xxh3.Hash(entry.Key)))
		unmatchedCount.Add(1)
		return nil
	})
	if err != nil {
		return err
	}
	existing.SortHashes()
	err = b.visitEntries(ctx, "comparing", func(entry *wqkvv1.Entry) error {
		if existing.ContainsHash(xxh3.HashSeed(entry.GetValue(), xxh3.HashString(entry.GetKey()))) {
			unmatchedCount.Add(-1)
		}
		return nil
	})
	if err == nil && unmatchedCount.Load() > 0 {
		return fmt.Errorf("%d keys were written since the restore was interrupted: %w", unmatchedCount.Load(), errOtherData)
	}
	return err
}

// accessState runs request on stateKey. Its writes are idempotent, so each attempt has its own request ID.
func accessState(ctx context.Context, cluster bulk.Cluster, request command.Command) (result command.Result, err error) {
	request.Key = []byte(stateKey)
	err = cluster.RetryCall(ctx, func() (err error) {
		request.RequestID = command.NewRequestID()
		result, err = cluster.Router.DoOnShard(ctx, quorum.SystemShard, &request)
		return err
	})
	return result, err
}
