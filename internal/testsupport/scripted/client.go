package scripted

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// Key is the key of every command unless a script sets another.
var Key = []byte("account/1")

// Request is a submitted command. Result is set once IsAnswered.
type Request struct {
	command.Result
	IsAnswered bool
}

// BuildGet returns a read of Key.
func BuildGet() command.Command { return command.Command{Kind: command.Get, Key: Key} }

// BuildWrite returns a write of Key with a new request ID.
func (c *Cluster) BuildWrite(kind command.Kind) command.Command {
	return command.Command{Kind: kind, Key: Key, RequestID: c.nodes.NewRequestID()}
}

// BuildPut returns an unconditional Put of Key.
func (c *Cluster) BuildPut(value string) command.Command {
	put := c.BuildWrite(command.Put)
	put.Value, put.Condition.Overwrite = []byte(value), true
	return put
}

// SubmitToShard passes a command to a node, and runs nothing else.
func (c *Cluster) SubmitToShard(id quorum.NodeID, target quorum.ShardID, submitted command.Command) *Request {
	started := &Request{}
	c.Requests = append(c.Requests, started)
	c.nodes.Submit(id, shard.Ticket(len(c.Requests)-1), target, command.HashKey(submitted.Key), submitted.AppendTo(nil))
	return started
}

// Submit passes a command to a node and performs the effects that take no time.
func (c *Cluster) Submit(id quorum.NodeID, submitted command.Command) *Request {
	defer c.nodes.RunInstant()
	return c.SubmitToShard(id, c.nodes.Shard, submitted)
}

// Respond records the result of a request, which must be its first.
func (c *Cluster) Respond(ticket shard.Ticket, result *command.Result) {
	answered := c.Requests[ticket]
	if answered.IsAnswered {
		c.T.Fatalf("request %d was answered twice", ticket)
	}
	answered.IsAnswered, answered.Result, answered.Value = true, *result, slices.Clone(result.Value)
}

// WaitForResult advances the clock until the request is answered.
func (c *Cluster) WaitForResult(started *Request) command.Result {
	c.T.Helper()
	c.WaitUntil("the request is answered", func() bool { return started.IsAnswered })
	return started.Result
}

// ExpectStatus waits for the result and requires its status.
func (c *Cluster) ExpectStatus(started *Request, expected command.Status) command.Result {
	c.T.Helper()
	result := c.WaitForResult(started)
	if result.Status != expected {
		c.T.Fatalf("status is %v (value %.20q, message %q), expected %v", result.Status, result.Value, result.Message, expected)
	}
	return result
}

// Put writes Key through a node, and requires success.
func (c *Cluster) Put(id quorum.NodeID, value string) {
	c.T.Helper()
	c.ExpectStatus(c.Submit(id, c.BuildPut(value)), command.StatusOK)
}
