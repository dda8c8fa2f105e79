package test

// A wiped node with a released binary awaits each replica that the map intends for it, until the replica or a notice of
// its removal arrives. A leader of commit 8f30b3f repeats no such notice, and can suppress the return for 5 minutes.

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// checkReleasedReadiness returns nil if node is ready, or awaits only shards that have replaced it and have a leader of commit 8f30b3f.
func (c *testCluster) checkReleasedReadiness(ctx context.Context, node devcluster.Node) error {
	body, readinessErr := c.fetchBody(ctx, node.APIURL+"/readyz", http.StatusOK)
	var awaitedCount int
	if _, err := fmt.Sscanf(body, "%d replicas have not arrived", &awaitedCount); err != nil {
		return readinessErr
	}
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	versions := map[string]protocol.Version{}
	for _, summary := range status.Nodes {
		versions[summary.Name] = protocol.Version(summary.MaxProtocolVersion)
	}
	exemptCount := 0
	for _, shard := range status.Shards {
		switch isMember := clusterstatus.HasMember(shard, node.ID); {
		case !shard.Serving, shard.Changing, isMember && !slices.Contains(shard.Ready, node.ID):
			return fmt.Errorf("%w; a shard does not serve, is changing, or waits for %s: %v", readinessErr, node.ID, shard)
		case !isMember && slices.Contains(shard.IntendedMembers, node.ID) && versions[shard.Leader] == protocol.Version2:
			exemptCount++
		}
	}
	if awaitedCount > exemptCount {
		return fmt.Errorf("%w; expected at most %d, the shards of version 2 leaders that have replaced %s", readinessErr, exemptCount, node.ID)
	}
	return nil
}
