package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/bulk"
)

const (
	// The idle timeout doubles with every second failure of a shard, up to 16 times initialIdleTimeout.
	initialIdleTimeout = time.Second
	// maxMissingCount is three answers from each keeper, by which time a follower has applied the savepoint.
	maxMissingCount = 6
)

// errSnapshotLost reports that no node has a shard of the snapshot any longer.
var errSnapshotLost = errors.New("the nodes that kept the snapshot have restarted or reached their memory or disk limit")

// Source is the cluster to back up or export.
type Source struct {
	bulk.Cluster
	// BuildClient returns an HTTP client that only target answers, and its base URL.
	BuildClient func(target identity.Target) (connect.HTTPClient, string)
	// MaxPause is how long one attempt at a snapshot may defer writes.
	MaxPause time.Duration
	// NoSnapshot reads each shard at its own time.
	NoSnapshot bool

	// salvageNodes is set by PrepareSalvage, and indexed by shard.
	salvageNodes []*placement.Node
	// failedNodes is the set of the nodes from which a read has failed.
	failedNodes sync.Map
}

// shardReader reads one shard of a snapshot, or its current state if snapshot is nil.
type shardReader struct {
	*Source
	snapshot *snapshot
	index    int
	// rowPrefix is nil for all that a restore needs, and otherwise selects the rows.
	rowPrefix *string
}

// partVisitor may retain the part. Its error ends the read.
type partVisitor func(*wqkvv1.ShardPart) error

// outputError is an error of the destination, which no retry mends.
type outputError struct{ error }

func (e outputError) Unwrap() error { return e.error }

// readShard calls attempt until it succeeds. Each call must start anew, with one call of stream.
func (r *shardReader) readShard(ctx context.Context, attempt func(stream func(partVisitor) error) error) error {
	var deadline time.Time
	for failureCount, missingCount := 0, 0; ctx.Err() == nil; failureCount++ {
		startedAt := time.Now()
		err := attempt(func(visit partVisitor) error {
			node, err := r.selectNode(ctx, failureCount)
			if err != nil {
				return err
			}
			if err = r.streamParts(ctx, node, initialIdleTimeout<<min(failureCount/2, 4), visit); err != nil {
				r.failedNodes.Store(node.ID, true)
				return fmt.Errorf("node %s: %w", node.Name, err)
			}
			return nil
		})
		if err == nil {
			if r.snapshot != nil {
				r.snapshot.releaseShard(r.index)
			}
			return nil
		}
		// An attempt that outlasts the timeout was cut off by a slow destination, such as a pager.
		if failureCount == 0 || time.Since(startedAt) > 16*initialIdleTimeout+r.RetryTimeout {
			deadline = time.Now().Add(r.RetryTimeout)
		}
		if missingCount++; connect.CodeOf(err) != connect.CodeNotFound {
			missingCount = 0
		}
		if missingCount == maxMissingCount {
			return fmt.Errorf("read shard %d: %w", r.index+1, errSnapshotLost)
		} else if isPermanent(err) || time.Now().After(deadline) {
			return fmt.Errorf("read shard %d: %w", r.index+1, err)
		}
		timeutil.Sleep(ctx, bulk.ComputeBackoff(failureCount)) // the loop condition checks ctx
	}
	return context.Cause(ctx)
}

// selectNode alternates between the keepers of a savepoint, and starts with one that has not failed for another shard.
func (r *shardReader) selectNode(ctx context.Context, failureCount int) (*placement.Node, error) {
	if r.salvageNodes != nil {
		return r.salvageNodes[r.index+1], nil
	} else if r.snapshot == nil {
		location, err := r.Router.LocateShard(ctx, quorum.ShardID(r.index+1))
		return location.Reader, err
	}
	keepers := &r.snapshot.keepers[r.index]
	if _, hasFailed := r.failedNodes.Load(keepers[0]); keepers[1] != 0 && (hasFailed || failureCount > 0) {
		keepers[0], keepers[1] = keepers[1], keepers[0]
	}
	if node := r.Router.GetMap().FindNode(keepers[0]); node != nil {
		return node, nil
	}
	return nil, fmt.Errorf("node %x is not in the cluster map", uint64(keepers[0]))
}

func (r *shardReader) streamParts(ctx context.Context, node *placement.Node, idleTimeout time.Duration, visit partVisitor) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(idleTimeout, func() {
		cancel(connect.NewError(connect.CodeUnavailable, fmt.Errorf("no data for %v", idleTimeout)))
	})
	defer idleTimer.Stop()
	stream, err := r.openStream(ctx, node)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	partCount := 0
	for ; stream.Receive(); partCount++ {
		idleTimer.Stop() // a slow destination is not the node's fault
		if err := visit(stream.Msg()); err != nil {
			return outputError{err}
		}
		idleTimer.Reset(idleTimeout)
	}
	if err := stream.Err(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	} else if partCount == 0 {
		return errors.New("the stream has no message")
	}
	return nil
}

func (r *shardReader) openStream(ctx context.Context, node *placement.Node) (*connect.ServerStreamForClient[wqkvv1.ShardPart], error) {
	request, procedure := &wqkvv1.ReadShardRequest{Shard: uint32(r.index + 1), Salvage: r.salvageNodes != nil}, wqkvv1connect.SnapshotsReadShardProcedure
	request.OutcomeAges = r.Router.GetMap().Supports(protocol.Version3)
	if r.snapshot != nil {
		request.SnapshotNumber = r.snapshot.number
	}
	if r.rowPrefix != nil {
		request.Prefix, procedure = *r.rowPrefix, wqkvv1connect.SnapshotsReadShardRowsProcedure
	}
	httpClient, baseURL := r.BuildClient(identity.NewTarget(r.Router.GetMap(), node))
	return connect.NewClient[wqkvv1.ReadShardRequest, wqkvv1.ShardPart](httpClient, baseURL+procedure).CallServerStream(ctx, connect.NewRequest(request))
}

func isPermanent(err error) bool {
	_, isFileError := errors.AsType[*fs.PathError](err)
	_, isOutputError := errors.AsType[outputError](err)
	failure, isRouterError := errors.AsType[*router.Error](err)
	code := connect.CodeOf(err)
	return isFileError || isOutputError || isRouterError && failure.Status == command.StatusDenied || code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated
}
