package engine_test

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// pollReads reads through a node for the given duration, or until a read is neither refused nor redirected.
func (c *cluster) pollReads(id quorum.NodeID, duration time.Duration) (result command.Result, answered bool) {
	c.T.Helper()
	for end := c.Now + duration; !answered && c.Now < end; c.Advance(10 * stepInterval) {
		result = c.WaitForResult(c.Submit(id, scripted.BuildGet()))
		answered = result.Status != command.StatusUnavailable && result.Status != command.StatusRedirect
	}
	return result, answered
}

// expectValue retries refusals, and requires the first answer to be right.
func (c *cluster) expectValue(expected string, ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		if result, _ := c.pollReads(id, 5*recoveryTimeout); result.Status != command.StatusOK || string(result.Value) != expected {
			c.T.Fatalf("node %d gave %v %.20q with message %q, expected %.20q", id, result.Status, result.Value, result.Message, expected)
		}
	}
}

// expectReadsRefused outlasts the recovery timeout, and returns the last refusal.
func (c *cluster) expectReadsRefused(id quorum.NodeID) command.Result {
	c.T.Helper()
	result, answered := c.pollReads(id, 4*recoveryTimeout)
	if answered {
		c.T.Fatalf("node %d gave %v %.20q, expected only refusals", id, result.Status, result.Value)
	}
	return result
}
