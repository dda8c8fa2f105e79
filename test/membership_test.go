package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"bunting.example/wqkv/test/harness"
)

// checkReplicas waits until the named node is, or is not, in some vote table.
func (c *testCluster) checkReplicas(name string, isExpected bool) error {
	return harness.WaitUntil(c.t.Context(), func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		hasReplica := false
		for _, shard := range status.Shards {
			for _, member := range shard.Members {
				hasReplica = hasReplica || member.Node == name
			}
		}
		if !status.AllShardsServing || hasReplica != isExpected {
			return fmt.Errorf("node %s has a replica: %v, expected %v; status: %v", name, hasReplica, isExpected, status)
		}
		return nil
	})
}

func TestMembershipChangesFailNoOperation(t *testing.T) {
	c := startCluster(t, 7, 6)
	data := dataSet{"before", 300, 1000}
	c.writeData(data)
	added, replacement := c.startSpareNode(), c.startSpareNode()
	removed, replaced := c.Nodes[0], c.Nodes[1]
	// Clients stop using a node before it is removed; the Go client finds all nodes by itself.
	c.Endpoints = slices.Clone(c.Endpoints[2:])
	c.requireNoFailedOperation(
		func() error {
			return errors.Join(c.runCommand("node", "add", added.GetAddress()), c.checkReplicas(added.ID, true))
		},
		func() error {
			return errors.Join(c.runCommand("node", "drain", removed.ID), c.checkReplicas(removed.ID, false))
		},
		func() error { return errors.Join(c.runCommand("node", "remove", removed.ID), c.KillNodes(removed)) },
		func() error {
			return errors.Join(c.runCommand("node", "replace", replaced.ID, replacement.GetAddress()),
				c.checkReplicas(replaced.ID, false), c.checkReplicas(replacement.ID, true), c.KillNodes(replaced))
		},
	)
	c.verifyData(data)
}

func TestDeadNodeIsReplaced(t *testing.T) {
	c := startCluster(t, 6, 6)
	data, replacement := dataSet{"before", 100, 100}, c.startSpareNode()
	c.writeData(data)
	requireNoError(t, c.KillNodes(c.Nodes[0]))
	c.Endpoints = c.Endpoints[1:]
	c.requireNoFailedOperation(func() error {
		return errors.Join(c.runCommand("node", "replace", c.Nodes[0].ID, replacement.GetAddress()), c.checkReplicas(replacement.ID, true))
	})
	c.verifyData(data)
}
