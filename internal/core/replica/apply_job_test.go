package replica_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// jobEntryCount spans several prefetch batches and a partial one.
const jobEntryCount = 3*keys.PrefetchBatchSize + 1

// startJobOnStore returns the job that node 2 has passed to startJob in the last tick. Its last entry writes "in job".
func (c *cluster) startJobOnStore(startJob func(*shard.ApplyJob)) (started *shard.ApplyJob) {
	c.T.Helper()
	// The same tick then compacts the job's entries out of the log.
	c.nodes[2].env.RetainedLogBytes = 256
	c.nodes[2].startApplyJob = func(job *shard.ApplyJob) {
		started = job
		startJob(job)
	}
	for index := range jobEntryCount - 1 {
		put := c.BuildPut(strings.Repeat("v", index))
		put.Key = fmt.Append(nil, "other/", index)
		c.SubmitToShard(1, 0, put)
	}
	c.SubmitToShard(1, 0, c.BuildPut("in job"))
	c.WaitUntil("node 2 starts a job", func() bool { return started != nil })
	return started
}

func (c *cluster) expectLeaderDigest(view *kv.View) {
	c.T.Helper()
	defer view.Release()
	expected := c.nodes[1].replica.OpenView()
	defer expected.Release()
	if view.Digest() != expected.Digest() {
		c.T.Fatalf("the digest is %x, expected %x as on node 1", view.Digest(), expected.Digest())
	}
}

// storeUses each start while the store of node 2 belongs to a job, and check its state before its next tick.
var storeUses = map[string]func(*cluster){
	"read": func(c *cluster) {
		if result := c.ExpectStatus(c.Submit(2, scripted.BuildGet()), command.StatusOK); string(result.Value) != "in job" {
			c.T.Fatalf("node 2 read %q, expected \"in job\"", result.Value)
		}
	},
	"status": func(c *cluster) {
		if actual := c.getStatus(2).Store.KeyCount; actual != jobEntryCount {
			c.T.Fatalf("node 2 has %d keys, expected %d", actual, jobEntryCount)
		}
	},
	"checkpoint": func(c *cluster) { c.expectLeaderDigest(c.nodes[2].replica.BeginCheckpoint()) },
	"leadership": func(c *cluster) {
		version := c.get(1).Version
		if err := c.nodes[1].replica.HandOverTo(2); err != nil {
			c.T.Fatal(err)
		}
		c.WaitUntil("node 2 leads", c.nodes[2].replica.HasCommittedInTerm)
		c.ExpectStatus(c.Submit(2, c.buildCompareAndSet(version, "next")), command.StatusOK)
	},
	"configuration entries": func(c *cluster) {
		c.Put(1, "next")
		c.reweight(1, buildTable(3, 4, 2, 1, 1, 1, 1))
		if status := c.getStatus(2); status.Changing || status.Table.WriteThreshold != 4 {
			c.T.Fatalf("node 2 has changing=%t and table %+v, expected the final table", status.Changing, status.Table)
		}
	},
	"store replaced by a state copy": func(c *cluster) {
		c.nodes[1].env.RetainedLogBytes = 256
		c.Partition(2)
		c.Put(1, strings.Repeat("n", 1<<10))
		c.Put(1, "next")
		c.Advance(settleDelay)
		c.Heal()
		c.WaitUntil("node 2 installs a state copy", func() bool { return c.nodes[2].env.Counters.StateCopiesInstalled == 1 })
	},
}

// checkStoreUses requires node 2 to equal node 1 after each use, even if the job runs once more.
func checkStoreUses(t *testing.T, startJobOnStore func(*cluster) *shard.ApplyJob) {
	for name, useStore := range storeUses {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, majorityTable)
			job := startJobOnStore(c)
			c.nodes[2].timersStopped = true
			useStore(c)
			job.Run()
			c.nodes[2].timersStopped = false
			c.Advance(settleDelay)
			view := c.nodes[2].replica.OpenView()
			c.expectLeaderDigest(view)
		})
	}
}

func TestEveryUseOfTheStoreFinishesAPendingJob(t *testing.T) {
	checkStoreUses(t, func(c *cluster) *shard.ApplyJob {
		job := c.startJobOnStore(func(*shard.ApplyJob) {})
		if state := c.nodes[2].replica.Inspect(); !state.HasPendingJob || state.Base.Index < jobEntryCount/2 {
			c.T.Fatalf("node 2 has state %+v, expected a pending job and a compacted log", state)
		}
		return job
	})
}

// Only the job's mutex orders the two goroutines, so the race detector reports a use that bypasses it.
func TestApplyJobRacesWithEveryUseOfTheStore(t *testing.T) {
	var workers sync.WaitGroup
	defer workers.Wait()
	checkStoreUses(t, func(c *cluster) *shard.ApplyJob {
		return c.startJobOnStore(func(job *shard.ApplyJob) { workers.Go(job.Run) })
	})
}

func TestAnotherGoroutineFinishesTheJob(t *testing.T) {
	c := startCluster(t, majorityTable)
	var workers sync.WaitGroup
	workers.Go(c.startJobOnStore(func(*shard.ApplyJob) {}).Run)
	if workers.Wait(); c.nodes[2].replica.Inspect().HasPendingJob {
		t.Fatal("the job is pending after Run")
	}
	storeUses["read"](c)
}
