package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/bulk"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/identity"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/timeutil"
)

// The idle timeout doubles with each failure of a shard, up to 16 times initialIdleTimeout.
const initialIdleTimeout = time.Second

// Source is the cluster to back up.
type Source struct {
	Map *placement.Map
	// Router finds a responsive replica of each shard.
	Router *router.Router
	// BuildClient returns the admin client of target.
	BuildClient func(target identity.Target) wqkvv1connect.AdminClient
	// RetryTimeout is how long a shard is retried after its first failure.
	RetryTimeout time.Duration
}

func (s *Source) downloadShard(ctx context.Context, shardIndex int, path string) (ShardFile, error) {
	shard := quorum.ShardID(shardIndex + 1)
	var deadline time.Time
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		description, err := writeShardFile(path, func(write func(*wqkvv1.ExportShardResponse) error) error {
			location, err := s.Router.LocateShard(ctx, shard)
			if err != nil {
				return err
			}
			if err := s.streamShard(ctx, location.Reader, shard, initialIdleTimeout<<min(failureCount, 4), write); err != nil {
				return fmt.Errorf("node %s: %w", location.Reader.Name, err)
			}
			return nil
		})
		if err == nil {
			return description, nil
		}
		if failureCount == 0 {
			deadline = time.Now().Add(s.RetryTimeout)
		}
		if isPermanent(err) || time.Now().After(deadline) {
			return ShardFile{}, fmt.Errorf("copy shard %d: %w", shard, err)
		}
		timeutil.Sleep(ctx, bulk.ComputeBackoff(failureCount)) // the loop condition checks ctx
	}
	return ShardFile{}, context.Cause(ctx)
}

// streamShard is one attempt: a shard is never continued from another node, whose log index may differ.
func (s *Source) streamShard(ctx context.Context, node *placement.Node, shard quorum.ShardID, idleTimeout time.Duration, write func(*wqkvv1.ExportShardResponse) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(idleTimeout, func() {
		cancel(connect.NewError(connect.CodeUnavailable, fmt.Errorf("no data for %v; is a quorum of the shard reachable?", idleTimeout)))
	})
	defer idleTimer.Stop()
	stream, err := s.BuildClient(identity.NewTarget(s.Router.GetMap(), node)).ExportShard(ctx, connect.NewRequest(&wqkvv1.ExportShardRequest{Shard: uint32(shard)}))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	messageCount := 0
	for ; stream.Receive(); messageCount++ {
		idleTimer.Stop() // a slow local disk is not the node's fault
		if err := write(stream.Msg()); err != nil {
			return err
		}
		idleTimer.Reset(idleTimeout)
	}
	if err := stream.Err(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	} else if messageCount == 0 {
		return errors.New("the stream has no message")
	}
	return nil
}

func isPermanent(err error) bool {
	_, isFileError := errors.AsType[*fs.PathError](err)
	failure, isRouterError := errors.AsType[*router.Error](err)
	code := connect.CodeOf(err)
	return isFileError || isRouterError && failure.Status == command.StatusDenied || code == connect.CodePermissionDenied || code == connect.CodeUnauthenticated
}
