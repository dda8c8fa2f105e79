package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// writesPerIteration is the number of small writes that one iteration of startQueueCluster starts.
const writesPerIteration = 4

func startQueueCluster(t *testing.T) *cluster {
	return startCluster(t, func(options *engine.Options) { options.MaxIterationWeight = 4 * writesPerIteration })
}

// fillQueue submits writes to node 1 until it refuses one, and returns the others.
func (c *cluster) fillQueue() (accepted []*scripted.Request) {
	for {
		write := c.SubmitToShard(1, dataShard, c.BuildPut("queued"))
		if write.Refusal == command.RefusalQueueFull {
			return accepted
		}
		accepted = append(accepted, write)
	}
}

func TestBurstIsStartedInOrderAndInBoundedIterations(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t)
	leader := c.nodes[1]
	countWrites := func() int { return int(leader.engine.GetStatus().Counters.Writes) }
	initialCount, accepted := countWrites(), c.fillQueue()
	if len(accepted) < 10*writesPerIteration {
		t.Fatalf("%d writes of the burst were accepted, expected at least %d", len(accepted), 10*writesPerIteration)
	}
	for iterationCount := 1; ; iterationCount++ {
		if count, expected := countWrites()-initialCount, min(iterationCount*writesPerIteration, len(accepted)); count != expected {
			t.Fatalf("%d writes have started in %d iterations, expected %d", count, iterationCount, expected)
		}
		if !leader.engine.HasBacklog() {
			break
		}
		leader.step(nil)
	}
	var lastVersion uint64
	for index, write := range accepted {
		version := c.ExpectStatus(write, command.StatusOK).Version
		if version <= lastVersion {
			t.Fatalf("write %d has version %d, expected one above %d", index, version, lastVersion)
		}
		lastVersion = version
	}
}

func TestPersistentBacklogIsBoundedAndMarked(t *testing.T) {
	t.Parallel()
	const iterationDuration, maxDelay = 5 * time.Millisecond, 100 * time.Millisecond
	c := startQueueCluster(t)
	var accepted []*scripted.Request
	for range 200 {
		accepted = append(accepted, c.fillQueue()...)
		c.Now += iterationDuration
		c.stepAll()
	}
	startTime := c.Now
	for c.nodes[1].engine.HasBacklog() {
		c.Now += iterationDuration
		c.stepAll()
	}
	if delay := c.Now - startTime; delay > maxDelay || len(accepted) < 200*writesPerIteration {
		t.Errorf("%d writes were accepted and the backlog took %v, expected full iterations and at most %v", len(accepted), delay, maxDelay)
	}
	first, last := c.ExpectStatus(accepted[0], command.StatusOK), c.ExpectStatus(accepted[len(accepted)-1], command.StatusOK)
	if first.IsCongested || !last.IsCongested {
		t.Errorf("IsCongested is %t for the first write and %t for the last, expected it only for the last", first.IsCongested, last.IsCongested)
	}
}

// A credit arrives on the connection of its source's node, so it does not wait for the transfers of clients.
func TestCreditOfAnotherConnectionPassesAFullQueue(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t)
	queued := c.fillQueue()
	credit, started := command.Command{Kind: command.Credit, Key: scripted.Key, Credit: command.CreditArguments{Amount: 1}}, &scripted.Request{}
	c.Requests = append(c.Requests, started)
	c.nodes[1].engine.Submit(engine.Request{
		Ticket: engine.Ticket(len(c.Requests) - 1), Client: 1, Shard: dataShard, KeyHash: command.HashKey(credit.Key), Body: credit.AppendTo(nil),
	})
	c.ExpectStatus(started, command.StatusRejected) // the key is no balance
	if queued[len(queued)-1].IsAnswered {
		t.Error("the credit was answered after the whole backlog")
	}
}
