package replica_test

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *cluster) buildCompareAndSet(expectedVersion uint64, value string) command.Command {
	put := c.BuildPut(value)
	put.Condition.Overwrite, put.Condition.ExpectedVersion = false, expectedVersion
	return put
}

func (c *cluster) expectPending(started *scripted.Request, duration time.Duration) {
	c.T.Helper()
	if c.Advance(duration); started.IsAnswered {
		c.T.Fatalf("the request was answered with %v (value %.20q), expected it to wait", started.Status, started.Value)
	}
}

// expectRefusal requires an answer that says nothing about the key.
func (c *cluster) expectRefusal(started *scripted.Request) {
	c.T.Helper()
	if result := c.WaitForResult(started); result.Status != command.StatusUnavailable && result.Status != command.StatusRedirect {
		c.T.Fatalf("status is %v (value %.20q), expected unavailable or redirect", result.Status, result.Value)
	}
}

func (c *cluster) expectReadRefusal(ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		c.expectRefusal(c.Submit(id, scripted.BuildGet()))
	}
}

// get reads through a coordinator and follows its redirects to a replica that is ahead.
func (c *cluster) get(id quorum.NodeID) command.Result {
	c.T.Helper()
	result := c.WaitForResult(c.Submit(id, scripted.BuildGet()))
	for hop := 0; hop < nodeCount && result.Status == command.StatusRedirect && result.Leader != 0; hop++ {
		result = c.WaitForResult(c.Submit(result.Leader, scripted.BuildGet()))
	}
	return result
}

func (c *cluster) expectValue(expected string, ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		if result := c.get(id); result.Status != command.StatusOK || string(result.Value) != expected {
			c.T.Fatalf("read through node %d gave %v %.20q (message %q), expected %.20q", id, result.Status, result.Value, result.Message, expected)
		}
	}
}

// expectValueOrRefusal fails only on a wrong answer.
func (c *cluster) expectValueOrRefusal(expected string, started *scripted.Request) {
	c.T.Helper()
	if result := c.WaitForResult(started); result.Status != command.StatusOK || string(result.Value) != expected {
		c.expectRefusal(started)
	}
}
