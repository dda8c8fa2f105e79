package engine_test

import (
	"bytes"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// sentStep is one SendPaymentStep. The script plays the router, as for a sentCredit.
type sentStep struct {
	sender *node
	tag    coordinator.Tag
	command.Command
}

func (n *node) SendPaymentStep(tag coordinator.Tag, step *command.Command) {
	owned := command.Command{Kind: step.Kind, Key: bytes.Clone(step.Key), Value: bytes.Clone(step.Value)}
	n.cluster.steps = append(n.cluster.steps, sentStep{n, tag, owned})
}

// takeStep returns the oldest step of kind that the script has not seen.
func (c *cluster) takeStep(kind command.Kind) sentStep {
	c.T.Helper()
	index := -1
	c.WaitUntil("a leader sends a "+kind.String(), func() bool {
		index = slices.IndexFunc(c.steps, func(sent sentStep) bool { return sent.Kind == kind })
		return index >= 0
	})
	taken := c.steps[index]
	c.steps = slices.Delete(c.steps, index, index+1)
	return taken
}

func (c *cluster) deliverStep(leader quorum.NodeID, sent sentStep) command.Result {
	c.T.Helper()
	return c.WaitForResult(c.SubmitToShard(leader, sent.tag.Destination, sent.Command))
}

func (s sentStep) complete(result command.Result) {
	s.sender.engine.CompletePaymentStep(coordinator.BuildStepResult(s.tag, &result))
}

// passStep delivers the next step of kind to leader, and returns the answer to its sender.
func (c *cluster) passStep(kind command.Kind, leader quorum.NodeID) {
	c.T.Helper()
	sent := c.takeStep(kind)
	sent.complete(c.deliverStep(leader, sent))
}

// passSteps plays a router for duration.
func (c *paymentCluster) passSteps(sourceLeader quorum.NodeID, duration time.Duration) {
	c.T.Helper()
	leaders := map[quorum.ShardID]quorum.NodeID{sourceShard: sourceLeader, destinationShard: destinationLeader}
	for end := c.Now + duration; c.Now < end; c.Advance(scripted.StepInterval) {
		if len(c.steps) > 0 {
			c.passStep(c.steps[0].Kind, leaders[c.steps[0].tag.Destination])
		}
	}
}
