package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// awaitReserve returns when node 2, whose first attempts lacked the pre-vote of node 3, lacks only that of node 6.
func awaitReserve(t *testing.T) (c *cluster, reserveReplies, requests *rule) {
	c = startCluster(t, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
	c.nodes[2].env.Planner = reservePlanner{buildTable(3, 3, 1, 1, 1, 1, 0, 1)}
	c.nodes[6].lateNodes = nodeIDs{1, 4, 5}
	c.suppressCampaigns(2)
	voterReplies := c.drop(filter{kind: replica.PreVoteReply, from: nodeIDs{3}})
	reserveReplies = c.drop(filter{kind: replica.PreVoteReply, from: nodeIDs{6}})
	requests = c.drop(filter{kind: replica.EarlyVote, to: nodeIDs{1}})
	c.delayMajority(protocol.Version6)
	voterReplies.deliverHop()
	voterReplies.remove()
	return c, reserveReplies, requests
}

func TestCandidateThatWasHeldBackStillWaitsForAReserve(t *testing.T) {
	_, reserveReplies, requests := awaitReserve(t)
	reserveReplies.deliverHop()
	if len(requests.intercepted) == 0 || len(requests.intercepted[0].Payload) == 0 {
		t.Errorf("node 1 got %d requests for an early vote, expected a first one with a table", len(requests.intercepted))
	}
}

func TestRetriesDoNotExtendTheWaitForAReserve(t *testing.T) {
	c, _, requests := awaitReserve(t)
	c.Advance(shardpolicy.MaxReserveLatency + 20*time.Millisecond)
	if len(requests.intercepted) == 0 {
		t.Error("node 1 got no request for an early vote, expected one after MaxReserveLatency")
	}
}
