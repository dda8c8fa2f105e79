package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
)

// The leader reaches three of five votes, but one of them has lost its state and cannot recover.
func TestBlockedShardIsNotReportedAsServing(t *testing.T) {
	c := startCluster(t, 5, 5, "--reweighting", "off")
	leader := c.findNode(c.getShard(1).Leader)
	others := c.ListOtherNodes(leader)
	requireNoError(t, c.KillNodes(others[:2]...))
	requireNoError(t, errors.Join(c.KillNodes(others[2]), os.RemoveAll(others[2].DataDirectory), c.RestartNodes(t.Context(), others[2])))
	c.Endpoints = []string{leader.APIURL}
	c.waitUntil(func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		// Until the wiped node has rejoined, the leader may lack a quorum for that reason alone.
		for _, node := range status.Nodes {
			if node.Name == others[2].ID && (node.StatusError != "" || node.Health == "down") {
				return fmt.Errorf("the wiped node has not rejoined: %v", node)
			}
		}
		if !slices.Contains(status.ShardsNotServing, 1) {
			return fmt.Errorf("shard 1 is reported as serving: %v", status.Shards)
		}
		return nil
	})
}
