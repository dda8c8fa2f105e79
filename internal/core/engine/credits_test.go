package engine_test

import (
	"bytes"
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// sentCredit is one SendCredit. The script plays the router: nothing is delivered or answered without it.
type sentCredit struct {
	sender      *node
	destination quorum.ShardID
	command.Command
}

func (n *node) SendCredit(destination quorum.ShardID, credit *command.Command) {
	owned := *credit
	owned.Key = bytes.Clone(credit.Key)
	n.cluster.credits = append(n.cluster.credits, sentCredit{n, destination, owned})
}

// takeCredit returns the oldest credit that the script has not seen.
func (c *cluster) takeCredit() sentCredit {
	c.T.Helper()
	c.WaitUntil("a leader sends a credit", func() bool { return len(c.credits) > 0 })
	taken := c.credits[0]
	c.credits = slices.Delete(c.credits, 0, 1)
	return taken
}

func (c *cluster) deliverCredit(sent sentCredit) command.Result {
	c.T.Helper()
	return c.WaitForResult(c.SubmitToShard(destinationLeader, sent.destination, sent.Command))
}

func (s sentCredit) complete(result command.Result) {
	s.sender.engine.CompleteCredit(shard.BuildCreditResult(s.destination, s.Credit.Delivery, &result))
}
