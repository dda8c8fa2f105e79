// Package harness runs clusters of real processes, injects faults into them and checks the outcome.
package harness

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/test/workload"
)

const (
	// ProgressTimeout bounds every wait for something that must happen. It detects a hang, not slowness.
	ProgressTimeout = time.Minute
	pollInterval    = 50 * time.Millisecond
	adminTimeout    = 5 * time.Second
)

// Remote reaches a cluster through its public interfaces only.
type Remote struct {
	Endpoints  []string
	TLS        *tls.Config
	HTTPClient *http.Client
}

// NewRemote does no I/O. tlsConfig may be nil.
func NewRemote(endpoints []string, tlsConfig *tls.Config) *Remote {
	return &Remote{Endpoints: endpoints, TLS: tlsConfig, HTTPClient: workload.NewHTTPClient(tlsConfig, false)}
}

// ConnectAdmin returns the admin client of one endpoint.
func (r *Remote) ConnectAdmin(endpoint string) wqkvv1connect.AdminClient {
	return wqkvv1connect.NewAdminClient(r.HTTPClient, endpoint)
}

func (r *Remote) selectEndpoint() string { return r.Endpoints[rand.IntN(len(r.Endpoints))] }

// WaitUntil repeats check until it returns nil, for at most ProgressTimeout, and returns its last complete error.
func WaitUntil(ctx context.Context, check func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, ProgressTimeout)
	defer cancel()
	var lastErr error
	for {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, adminTimeout)
		err := check(attemptContext)
		cancelAttempt()
		if err == nil {
			return nil
		}
		// An attempt near the deadline fails for that reason alone, and would hide the cause.
		if deadline, _ := ctx.Deadline(); lastErr == nil || time.Until(deadline) > adminTimeout {
			lastErr = err
		}
		if !timeutil.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
	}
}

// FetchMap returns the cluster map of any endpoint that answers.
func (r *Remote) FetchMap(ctx context.Context) (clusterMap *placement.Map, err error) {
	err = WaitUntil(ctx, func(ctx context.Context) error {
		endpoint, err := url.Parse(r.selectEndpoint())
		if err != nil {
			return err
		}
		encoded, err := transport.Dialer{TLS: r.TLS}.Fetch(ctx, endpoint.Host, transport.Request{Path: transport.MapPath}, command.MaxMapBytes)
		if err == nil {
			clusterMap, err = placement.Decode(encoded)
		}
		return err
	})
	return clusterMap, err
}

// GetStatus asks one random endpoint for the cluster status, vote tables included.
func (r *Remote) GetStatus(ctx context.Context) (*wqkvv1.ClusterStatus, error) {
	response, err := r.ConnectAdmin(r.selectEndpoint()).GetClusterStatus(ctx, connect.NewRequest(&wqkvv1.GetClusterStatusRequest{IncludeShards: true}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// WaitForRecovery waits until every node answers, every shard serves and no member of a vote table is catching up.
func (r *Remote) WaitForRecovery(ctx context.Context) error {
	return WaitUntil(ctx, func(ctx context.Context) error {
		status, err := r.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, node := range status.Nodes {
			if node.StatusError != "" || node.DiskError != "" || node.RecoveringCount > 0 {
				return fmt.Errorf("a node has not recovered: %v", node)
			}
		}
		if !status.AllShardsServing {
			return fmt.Errorf("shards %v do not serve", status.ShardsNotServing)
		}
		for _, shard := range status.Shards {
			if len(shard.Ready) < len(shard.Members) {
				return fmt.Errorf("a member is not ready: %v", shard)
			}
		}
		return nil
	})
}

// CompareDigests waits until all members of each shard have applied the same index, and requires
// equal digests. Two digests at one index fail at once.
func (r *Remote) CompareDigests(ctx context.Context) error {
	type logPosition struct {
		shard uint32
		index uint64
	}
	seenDigests, convergedShards := map[logPosition]uint64{}, map[uint32]bool{}
	var mismatch error
	err := WaitUntil(ctx, func(ctx context.Context) error {
		status, err := r.GetStatus(ctx)
		if err != nil {
			return err
		}
		appliedIndexes := map[string]map[uint32]uint64{}
		for _, node := range status.Nodes {
			response, err := r.ConnectAdmin(r.selectEndpoint()).GetShardDigests(ctx, connect.NewRequest(&wqkvv1.GetShardDigestsRequest{Node: node.Name}))
			if err != nil {
				continue // a shard that names the node does not converge
			}
			appliedIndexes[node.Name] = map[uint32]uint64{}
			for _, digest := range response.Msg.Digests {
				position := logPosition{digest.Shard, digest.AppliedIndex}
				if other, found := seenDigests[position]; found && other != digest.Digest {
					mismatch = fmt.Errorf("replicas diverge: node %s reports %v, another replica %d", node.Name, digest, other)
					return nil
				}
				seenDigests[position], appliedIndexes[node.Name][digest.Shard] = digest.Digest, digest.AppliedIndex
			}
		}
		for _, shard := range status.Shards {
			if !shard.Serving {
				continue
			}
			var lag error
			for _, member := range shard.Members {
				if index := appliedIndexes[member.Node][shard.Shard]; index != shard.AppliedIndex {
					lag = fmt.Errorf("node %s has applied index %d of {%v}", member.Node, index, shard)
				}
			}
			if lag == nil {
				convergedShards[shard.Shard] = true
			} else if !convergedShards[shard.Shard] {
				err = lag
			}
		}
		if err == nil && len(convergedShards) <= int(status.Settings.ShardCount) {
			err = fmt.Errorf("shards %v do not serve", status.ShardsNotServing)
		}
		return err
	})
	return errors.Join(mismatch, err)
}
