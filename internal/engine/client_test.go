package engine_test

import (
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/engine"
	"bunting.example/wqkv/internal/quorum"
)

var getCommand = command.Command{Kind: command.Get, Key: []byte("account/1")}

type request struct {
	command.Result
	responseCount int
}

func (c *cluster) buildPut(value string) command.Command {
	return command.Command{
		Kind: command.Put, Key: getCommand.Key, Value: []byte(value), Overwrite: true,
		RequestID: command.BuildRequestID(c.getUnixMs(), 0, c.newID()),
	}
}

func (c *cluster) submitToShard(id quorum.NodeID, shard quorum.ShardID, submitted command.Command) *request {
	started := &request{}
	c.requests = append(c.requests, started)
	c.nodes[id].engine.Submit(engine.Ticket(len(c.requests)-1), shard, command.HashKey(submitted.Key), submitted.AppendTo(nil))
	return started
}

func (c *cluster) submit(id quorum.NodeID, submitted command.Command) *request {
	return c.submitToShard(id, dataShard, submitted)
}

func (c *cluster) waitForResult(started *request) command.Result {
	c.t.Helper()
	c.waitUntil("the request has exactly one response", func() bool { return started.responseCount == 1 })
	return started.Result
}

func (c *cluster) expectStatus(started *request, expected command.Status) command.Result {
	c.t.Helper()
	if result := c.waitForResult(started); result.Status != expected {
		c.t.Fatalf("got %v %.20q with message %q, expected %v", result.Status, result.Value, result.Message, expected)
	}
	return started.Result
}

func (c *cluster) put(id quorum.NodeID, value string) {
	c.t.Helper()
	c.expectStatus(c.submit(id, c.buildPut(value)), command.StatusOK)
}

// pollReads reads through a node for the given duration, or until a read is neither refused nor redirected.
func (c *cluster) pollReads(id quorum.NodeID, duration time.Duration) (result command.Result, answered bool) {
	c.t.Helper()
	for end := c.now + duration; !answered && c.now < end; c.advance(10 * stepInterval) {
		result = c.waitForResult(c.submit(id, getCommand))
		answered = result.Status != command.StatusUnavailable && result.Status != command.StatusRedirect
	}
	return result, answered
}

// expectValue retries refusals, and requires the first answer to be right.
func (c *cluster) expectValue(expected string, ids ...quorum.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		if result, _ := c.pollReads(id, 5*recoveryTimeout); result.Status != command.StatusOK || string(result.Value) != expected {
			c.t.Fatalf("node %d gave %v %.20q with message %q, expected %.20q", id, result.Status, result.Value, result.Message, expected)
		}
	}
}

// expectReadsRefused outlasts the recovery timeout, and returns the last refusal.
func (c *cluster) expectReadsRefused(id quorum.NodeID) command.Result {
	c.t.Helper()
	result, answered := c.pollReads(id, 4*recoveryTimeout)
	if answered {
		c.t.Fatalf("node %d gave %v %.20q, expected only refusals", id, result.Status, result.Value)
	}
	return result
}
