package node

import (
	"errors"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/fault"
)

func TestReweightThatALaterLeaderDiscardsIsNotConfirmed(t *testing.T) {
	c := startCluster(t)
	key := buildKey(0)
	shard := c.clusterMap.FindShard(command.HashKey(key))
	var leader *testNode
	var followers []*testNode
	buildMembers := func(votes, leaderVotes int) []quorum.Member {
		members := []quorum.Member{{Node: leader.id, Votes: leaderVotes}}
		for _, follower := range followers {
			members = append(members, quorum.Member{Node: follower.id, Votes: votes})
		}
		return members
	}
	getStatus := func(n *testNode) engine.ShardStatus {
		status, err := n.GetShardStatus(t.Context(), shard)
		requireNoError(t, err)
		return status
	}

	// The leader accepts the change only until it notices the partition.
	results := make(chan error, 1)
	waitUntil(t, "an isolated leader has begun a change", func() bool {
		for _, n := range c.nodes {
			c.setFaults(n, fault.Settings{})
		}
		leader, followers = c.findLeader(key)
		if len(getStatus(leader).Ready) < len(c.nodes) {
			return false
		}
		var followerIDs []quorum.NodeID
		for _, follower := range followers {
			followerIDs = append(followerIDs, follower.id)
			c.setFaults(follower, fault.Settings{DropTo: []quorum.NodeID{leader.id}})
		}
		c.setFaults(leader, fault.Settings{DropTo: followerIDs})
		go func() { results <- leader.Reweight(t.Context(), shard, buildMembers(3, 3)) }()
		waitUntil(t, "the change is begun or refused", func() bool {
			status := getStatus(leader)
			return status.Changing && status.Manual || len(results) > 0
		})
		select {
		case err := <-results:
			t.Logf("the change was not begun: %v", err)
			return false
		default:
			return true
		}
	})

	discardedEpoch := getStatus(leader).Table.Epoch
	waitUntil(t, "another leader has committed a later table", func() bool {
		for _, follower := range followers {
			if follower.Reweight(t.Context(), shard, buildMembers(1, 0)) == nil {
				return getStatus(follower).Table.Epoch > discardedEpoch
			}
		}
		return false
	})
	for _, n := range c.nodes {
		c.setFaults(n, fault.Settings{})
	}
	if err := <-results; !errors.Is(err, engine.ErrNotLeader) {
		t.Fatalf("Reweight returned %v, expected %v: its table was never committed", err, engine.ErrNotLeader)
	}
}
