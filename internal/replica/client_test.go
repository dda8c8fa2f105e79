package replica_test

import (
	"time"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/shard"
)

// key is the key of every command unless a script sets another.
var key = []byte("account/1")

type request struct {
	command.Result
	done bool
}

func buildGet() command.Command { return command.Command{Kind: command.Get, Key: key} }

func (c *cluster) buildWrite(kind command.Kind) command.Command {
	return command.Command{Kind: kind, Key: key, RequestID: command.BuildRequestID(1, 0, uint64(len(c.requests)))}
}

func (c *cluster) buildPut(value string) command.Command {
	put := c.buildWrite(command.Put)
	put.Value, put.Overwrite = []byte(value), true
	return put
}

func (c *cluster) buildCompareAndSet(expectedVersion uint64, value string) command.Command {
	put := c.buildPut(value)
	put.Overwrite, put.ExpectedVersion = false, expectedVersion
	return put
}

// submit starts a request and delivers its messages, without advancing the time.
func (c *cluster) submit(id quorum.NodeID, submitted command.Command) *request {
	defer c.deliverAll()
	return c.submitWithoutFlush(id, submitted)
}

func (c *cluster) submitWithoutFlush(id quorum.NodeID, submitted command.Command) *request {
	started := &request{}
	c.requests = append(c.requests, started)
	c.nodes[id].replica.Submit(shard.Ticket(len(c.requests)-1), command.HashKey(submitted.Key), submitted.AppendTo(nil))
	return started
}

func (c *cluster) waitForResult(started *request) command.Result {
	c.t.Helper()
	c.waitUntil("the request is answered", func() bool { return started.done })
	return started.Result
}

func (c *cluster) expectStatus(started *request, expected command.Status) command.Result {
	c.t.Helper()
	result := c.waitForResult(started)
	if result.Status != expected {
		c.t.Fatalf("status is %v (value %.20q, message %q), expected %v", result.Status, result.Value, result.Message, expected)
	}
	return result
}

func (c *cluster) expectPending(started *request, duration time.Duration) {
	c.t.Helper()
	if c.advance(duration); started.done {
		c.t.Fatalf("the request was answered with %v (value %.20q), expected it to wait", started.Status, started.Value)
	}
}

// expectRefusal requires an answer that says nothing about the key.
func (c *cluster) expectRefusal(started *request) {
	c.t.Helper()
	if result := c.waitForResult(started); result.Status != command.StatusUnavailable && result.Status != command.StatusRedirect {
		c.t.Fatalf("status is %v (value %.20q), expected unavailable or redirect", result.Status, result.Value)
	}
}

func (c *cluster) expectReadRefusal(ids ...quorum.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.expectRefusal(c.submit(id, buildGet()))
	}
}

func (c *cluster) put(id quorum.NodeID, value string) {
	c.t.Helper()
	c.expectStatus(c.submit(id, c.buildPut(value)), command.StatusOK)
}

// get reads through a coordinator and follows its redirects to a replica that is ahead.
func (c *cluster) get(id quorum.NodeID) command.Result {
	c.t.Helper()
	result := c.waitForResult(c.submit(id, buildGet()))
	for hop := 0; hop < nodeCount && result.Status == command.StatusRedirect && result.Leader != 0; hop++ {
		result = c.waitForResult(c.submit(result.Leader, buildGet()))
	}
	return result
}

func (c *cluster) expectValue(expected string, ids ...quorum.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		if result := c.get(id); result.Status != command.StatusOK || string(result.Value) != expected {
			c.t.Fatalf("read through node %d gave %v %.20q (message %q), expected %.20q", id, result.Status, result.Value, result.Message, expected)
		}
	}
}

// expectValueOrRefusal fails only on a wrong answer.
func (c *cluster) expectValueOrRefusal(expected string, started *request) {
	c.t.Helper()
	if result := c.waitForResult(started); result.Status != command.StatusOK || string(result.Value) != expected {
		c.expectRefusal(started)
	}
}
