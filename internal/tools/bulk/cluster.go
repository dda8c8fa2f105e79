// Package bulk runs the requests of import, export, backup and restore on a whole cluster, with retries.
package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router"
)

// Cluster is a connection with a retry policy. Router must have loaded its map.
type Cluster struct {
	Router *router.Router
	// RetryTimeout is how long one request is retried while the cluster is overloaded or unavailable.
	RetryTimeout time.Duration
	// ClockOffset is how far the cluster's time is known to be ahead of this machine's clock.
	ClockOffset time.Duration
	// ReportStall, if set, receives the errors of a request that is still retried after stallReportDelay. It may be called concurrently.
	ReportStall func(error)
}

// stallReportDelay exceeds a failover, which needs no operator.
const stallReportDelay = 2 * time.Second

// NoteRetry records that a request which began at startTime has failed with err, and is repeated.
func (c Cluster) NoteRetry(startTime time.Time, err error) {
	if c.ReportStall != nil && time.Since(startTime) >= stallReportDelay {
		c.ReportStall(err)
	}
}

// GetTime returns the cluster's time.
func (c Cluster) GetTime() time.Time { return time.Now().Add(c.ClockOffset) }

// NewRequestID returns an ID with the cluster's time.
func (c Cluster) NewRequestID() command.RequestID {
	return command.BuildRequestID(c.GetTime().UnixMilli(), rand.Uint64(), rand.Uint64()).ConvertFor(c.Router.GetMap().ProtocolVersion)
}

// Progress reports the completed part of a phase, from 0 to 1. It may be called concurrently.
type Progress func(phase string, fraction float64)

// isTransient includes StatusExpired: a retry takes a new request ID.
func isTransient(status command.Status) bool {
	return status == command.StatusUnavailable || status == command.StatusExhausted || status == command.StatusUnknown || status == command.StatusExpired
}

// ComputeBackoff returns a random delay that doubles with failureCount, from 10 ms to about 1 s.
func ComputeBackoff(failureCount int) time.Duration {
	limit := 10 * time.Millisecond << min(failureCount, 7)
	return limit/2 + rand.N(limit/2)
}

// RetryCall repeats an idempotent call of the router until it has an answer or RetryTimeout has passed.
func (c Cluster) RetryCall(ctx context.Context, call func() error) error {
	startTime := time.Now()
	for failureCount := 1; ; failureCount++ {
		err := call()
		if failure, isFailure := errors.AsType[*router.Error](err); !isFailure || !isTransient(failure.Status) || time.Since(startTime) > c.RetryTimeout {
			return err
		}
		if c.NoteRetry(startTime, err); !timeutil.Sleep(ctx, ComputeBackoff(failureCount)) {
			return context.Cause(ctx)
		}
	}
}

// RunOnDataShards runs an idempotent request on every data shard. Result i is that of shard i+1.
func (c Cluster) RunOnDataShards(ctx context.Context, buildRequest func(quorum.ShardID) *command.Command) ([]command.Result, error) {
	const parallelism = 64
	results := make([]command.Result, c.Router.GetMap().CountDataShards())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for index := range results {
		group.Go(func() error {
			return c.RetryCall(ctx, func() (err error) {
				shard := quorum.ShardID(index + 1)
				results[index], err = c.Router.DoOnShard(ctx, shard, buildRequest(shard))
				return err
			})
		})
	}
	return results, group.Wait()
}
