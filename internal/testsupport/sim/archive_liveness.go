package sim

// A healed cluster must drain its tails, give every member every file, delete all other files, and answer old writes.

import (
	"fmt"
	"slices"
	"strings"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const finalRepeatCount = 24

// findArchiveObstacle also acts as the nodes' scrubs and as the operator.
func (c *cluster) findArchiveObstacle() string {
	if c.isOracleOff {
		return ""
	}
	for _, n := range c.nodes {
		c.scrubArchive(n)
	}
	for _, shard := range c.shards {
		if c.now >= c.nextDropAt {
			c.dropLostFiles(shard)
		}
		if obstacle := shard.findUnfinishedFile(); obstacle != "" {
			return obstacle
		}
	}
	for _, n := range c.nodes {
		if obstacle := n.process.findLeakedFile(); obstacle != "" {
			return obstacle
		}
	}
	return ""
}

func (o *shardOracle) findUnfinishedFile() string {
	c := o.cluster
	status := o.store.GetOutcomes().GetArchiveStatus()
	leader := c.findLeader(o)
	if leader == nil || status.Frozen != nil || status.IsFreezeDue || status.TailBytes >= leader.options.Archive.TailBytes {
		return fmt.Sprintf("shard %d has no leader, or a tail that is frozen (%t) or due, with %d bytes", o.id, status.Frozen != nil, status.TailBytes)
	}
	if obstacle := o.findUnfinishedHistory(leader); obstacle != "" {
		return obstacle
	}
	// Without filters every run is old.
	readCount := len(slices.Collect(status.Catalog.ListFiles(archive.Range{})))
	if leader.options.Archive.FilterBytes == 0 && readCount > archive.MaxOldRuns {
		return fmt.Sprintf("a check of shard %d reads %d files, expected at most %d", o.id, readCount, archive.MaxOldRuns)
	}
	config := o.getLastCommitted().config
	for _, file := range o.listed {
		holders := c.findGoodCopies(file)
		// A member that the map does not assign to the shard is a substitute, which needs no old files of its own.
		isComplete := !slices.ContainsFunc(config.Table.Members, func(member quorum.Member) bool {
			return o.isIntended(member.Node) && !holders.has(c.findNode(member.Node))
		})
		if !isComplete || !c.hasQuorum(&config.Config, quorum.Write, holders) {
			return fmt.Sprintf("file %.8s of shard %d is good only on %v", file.descriptor.Name, o.id, c.describeNodes(holders))
		}
	}
	return ""
}

func (o *shardOracle) isIntended(id quorum.NodeID) bool {
	return slices.Contains(o.cluster.clusterMap.Shards[o.id].Members, id)
}

func (p *process) findLeakedFile() string {
	if p.archiveTaskCount > 0 {
		return fmt.Sprintf("%s has %d archive jobs", p.name, p.archiveTaskCount)
	}
	p.finishApplyJobs()
	filterBytes := p.engine.InspectLookups().FilterBytes
	if filterBytes > p.options.Archive.FilterBytes {
		return fmt.Sprintf("%s has %d bytes of filters, expected at most %d", p.name, filterBytes, p.options.Archive.FilterBytes)
	}
	for _, path := range p.fs.ListPaths() {
		if isArchivePath(path) && !slices.ContainsFunc(p.cluster.shards, func(shard *shardOracle) bool { return shard.mayKeepFile(p, path) }) {
			return fmt.Sprintf("%s keeps %s, which no replica of it needs", p.name, path)
		}
	}
	return ""
}

func (o *shardOracle) mayKeepFile(keeper *process, path string) bool {
	if keeper.replicas[o.id].last == nil {
		// Only a forced table omits a node that the map assigns to the shard. That node keeps its files for its return.
		return o.isIntended(keeper.id) && strings.HasPrefix(path, o.getFilePrefix())
	}
	hasPath := func(file *archiveFile) bool { return file.path == path }
	return slices.ContainsFunc(o.listed, hasPath) || slices.ContainsFunc(o.listPinnableFiles(), hasPath)
}

// runArchivePhase follows the convergence.
func (c *cluster) runArchivePhase() {
	if !c.hasTinyArchive {
		return
	}
	c.requireRepeatsAnswered()
	for _, shard := range c.shards[1:] {
		shard.checkOutcomesRetained(shard.store.OpenView(), uint64(len(shard.committed))+1)
	}
	if c.clusterMap.GetIdempotencyRetention() < idempotencyRetention && c.drawPercent(50) {
		c.clusterMap = c.clusterMap.RequireFirstSend()
		for _, n := range c.nodes {
			n.adoptMap(c.clusterMap)
		}
		c.runUntil(progressTimeout, c.findUnexpiredFile)
		c.count("archive: all files expired")
		c.requireRepeatsAnswered()
	}
	c.requireWritesAfterUndatedHorizon()
	// A lease lasts much longer than a run, so only some runs wait for its end.
	if c.drawPercent(10) {
		c.waitsForLeases = true
		c.runUntil(command.SnapshotLeaseTimeout+progressTimeout, c.findArchiveObstacle)
	}
}

// requireWritesAfterUndatedHorizon requires a keyed write to succeed in each shard whose other checks accept its refusal.
// It follows the check of expiry, because a record with such a time outlasts a short retention.
func (c *cluster) requireWritesAfterUndatedHorizon() {
	for _, target := range c.keys[:min(c.keyCount, c.dataShardCount)] {
		request := buildKeyedLivenessWrite()
		request.FirstSentMs = target.shard.undatedHorizonMs
		if request.FirstSentMs == 0 {
			continue
		}
		isDone := c.repeatUntilDefinite(target, request, ^nodeSet(0))
		c.runUntil(progressTimeout, func() string {
			if !*isDone {
				return fmt.Sprintf("shard %d completes no write with first_sent_at %d, which is after its dropped files", target.shard.id, request.FirstSentMs)
			}
			return c.findArchiveObstacle()
		})
		c.count("archive: keyed write after the period of a dropped file")
	}
}

func (c *cluster) findUnexpiredFile() string {
	for _, shard := range c.shards {
		if slices.ContainsFunc(shard.listed, (*archiveFile).hasOutcomes) {
			return fmt.Sprintf("shard %d keeps files of outcomes beyond its retention", shard.id)
		}
	}
	return ""
}

// requireRepeatsAnswered repeats some recorded writes of each shard, and requires a new keyed write to succeed there.
func (c *cluster) requireRepeatsAnswered() {
	var checks []*bool
	for _, target := range c.keys[:min(c.keyCount, c.dataShardCount)] {
		recorded := slices.DeleteFunc(slices.Clone(target.shard.retained), func(write *retainedWrite) bool { return write.recordedAt == 0 })
		for _, index := range c.random.Perm(len(recorded))[:min(len(recorded), finalRepeatCount)] {
			checks = append(checks, c.startRepeat(c.drawRepeat(recorded[index])))
		}
		checks = append(checks, c.startKeyedLivenessCheck(target, ^nodeSet(0)))
	}
	c.runUntil(progressTimeout, func() string {
		if slices.ContainsFunc(checks, func(isDone *bool) bool { return !*isDone }) {
			return "the healed cluster does not answer an old write or a new one with an idempotency key"
		}
		return c.findArchiveObstacle()
	})
}

// startRepeat sends repeat to the leader until the answer is final.
func (c *cluster) startRepeat(repeat *operation) (isDone *bool) {
	isDone = new(bool)
	var send func()
	send = func() {
		leader := c.findLeader(repeat.key.shard)
		if leader == nil {
			c.schedule(livenessRetryInterval, send)
			return
		}
		c.sendAttempt(repeat, leader.node, func(result *command.Result) {
			switch result.Status {
			case command.StatusRedirect, command.StatusUnavailable, command.StatusUnknown, command.StatusExhausted:
				c.schedule(livenessRetryInterval, send)
			default:
				*isDone = true
			}
		})
	}
	send()
	return isDone
}

// canCheckKeys reports whether nodes together have a good copy of every outcome file of the shard.
func (o *shardOracle) canCheckKeys(nodes nodeSet) bool {
	return o.store.GetVersion() >= protocol.Version5 &&
		!slices.ContainsFunc(o.listed, func(file *archiveFile) bool { return file.hasOutcomes() && o.cluster.findGoodCopies(file)&nodes == 0 })
}
