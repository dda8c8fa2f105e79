package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/bulk"
	"bunting.example/wqkv/internal/identity"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/timeutil"
)

const (
	// The idle timeout doubles with each failure of a shard, up to 16 times this.
	initialIdleTimeout = time.Second
	// latencyResolution makes healthy nodes equal, so that they share the load.
	latencyResolution = 250 * time.Millisecond
	// relayPenalty is the cost of a node that must fetch the shard from another.
	relayPenalty = time.Second
)

// Source is the cluster to back up.
type Source struct {
	Map *placement.Map
	// BuildClient returns the admin client of target.
	BuildClient func(target identity.Target) wqkvv1connect.AdminClient
	// RetryTimeout is how long a shard is retried after its first failure.
	RetryTimeout time.Duration
}

// downloader fetches each shard from a node that has been fast so far.
type downloader struct {
	source    Source
	mutex     sync.Mutex
	penalties map[quorum.NodeID]time.Duration
}

func newDownloader(source Source) *downloader {
	return &downloader{source: source, penalties: map[quorum.NodeID]time.Duration{}}
}

func (d *downloader) downloadShard(ctx context.Context, shardIndex int, path string) (ShardFile, error) {
	shard := quorum.ShardID(shardIndex + 1)
	var deadline time.Time
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		node, idleTimeout := d.selectNode(shard), initialIdleTimeout<<min(failureCount, 4)
		description, err := writeShardFile(path, func(write func(*wqkvv1.ExportShardResponse) error) error {
			return d.streamShard(ctx, node, shard, idleTimeout, write)
		})
		if err == nil {
			return description, nil
		}
		if failureCount == 0 {
			deadline = time.Now().Add(d.source.RetryTimeout)
		}
		_, isFileError := errors.AsType[*fs.PathError](err)
		code := connect.CodeOf(err)
		if isFileError || code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated || time.Now().After(deadline) {
			return ShardFile{}, fmt.Errorf("copy shard %d from node %s: %w", shard, node.Name, err)
		}
		d.updatePenalty(node.ID, func(penalty time.Duration) time.Duration { return penalty + 2*idleTimeout })
		timeutil.Sleep(ctx, bulk.ComputeBackoff(failureCount)) // the loop condition checks ctx
	}
	return ShardFile{}, context.Cause(ctx)
}

// streamShard is one attempt: a shard is never continued from another node, whose log index may differ.
func (d *downloader) streamShard(ctx context.Context, node *placement.Node, shard quorum.ShardID, idleTimeout time.Duration, write func(*wqkvv1.ExportShardResponse) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(idleTimeout, func() {
		cancel(connect.NewError(connect.CodeUnavailable, fmt.Errorf("no data for %v; is a quorum of the shard reachable?", idleTimeout)))
	})
	defer idleTimer.Stop()
	receivedAt, longestWait := time.Now(), time.Duration(0)
	stream, err := d.source.BuildClient(identity.NewTarget(d.source.Map, node)).ExportShard(ctx, connect.NewRequest(&wqkvv1.ExportShardRequest{Shard: uint32(shard)}))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	messageCount := 0
	for ; stream.Receive(); messageCount++ {
		idleTimer.Stop() // a slow local disk is not the node's fault
		longestWait = max(longestWait, time.Since(receivedAt))
		if err := write(stream.Msg()); err != nil {
			return err
		}
		receivedAt = time.Now()
		idleTimer.Reset(idleTimeout)
	}
	if err := stream.Err(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	} else if messageCount == 0 {
		return errors.New("the stream has no message")
	}
	d.updatePenalty(node.ID, func(time.Duration) time.Duration { return longestWait.Truncate(latencyResolution) })
	return nil
}

func (d *downloader) updatePenalty(node quorum.NodeID, update func(time.Duration) time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.penalties[node] = update(d.penalties[node])
}

// selectNode returns a random one of the nodes with the lowest penalty.
func (d *downloader) selectNode(shard quorum.ShardID) (best *placement.Node) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var bestPenalty time.Duration
	for _, index := range rand.Perm(len(d.source.Map.Nodes)) {
		node := &d.source.Map.Nodes[index]
		penalty := d.penalties[node.ID]
		if !slices.Contains(d.source.Map.Shards[shard].Members, node.ID) {
			penalty += relayPenalty
		}
		if node.State != placement.Removed && (best == nil || penalty < bestPenalty) {
			best, bestPenalty = node, penalty
		}
	}
	return best
}
