package sim

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// progressTimeout is long because injected delays stay in the latency estimates for seconds.
	progressTimeout       = 30 * time.Second
	livenessRetryInterval = 50 * millisecond
	// idleDuration exceeds the retransmission interval.
	idleDuration = 250 * millisecond
)

// runQuorumPhase isolates every node outside a minimal read or write quorum of one shard, and requires progress there.
func (c *cluster) runQuorumPhase() {
	shard, kind := pick(c.random, c.shards[1:]...), pick(c.random, quorum.Read, quorum.Write)
	name := [...]string{quorum.Read: "read", quorum.Write: "write"}[kind]
	core := c.listDependableNodes(shard)
	if !c.hasLiveQuorums(shard, kind, core) {
		c.count("quorum phase skipped: every quorum needs a damaged or recovering node")
		return
	}
	for _, index := range c.random.Perm(len(c.nodes)) {
		if smaller := core &^ c.nodes[index].bit; c.hasLiveQuorums(shard, kind, smaller) {
			core = smaller
		}
	}
	c.tracef("only the %s quorum %v of shard %d is connected", name, c.describeNodes(core), shard.id)
	if slices.ContainsFunc(c.nodes, func(n *node) bool { return core.has(n) && n.process.replicas[shard.id].Recovering }) {
		c.count("quorum phase starts with a recovering member")
	}
	isolate := func(delta int) {
		c.changeBlockCounts(^core, ^nodeSet(0), delta)
		c.changeBlockCounts(core, ^core, delta)
	}
	isolate(1)
	defer isolate(-1)
	// A key with an unsettled write needs a write quorum, so the check uses a new one.
	target := c.addKey(shard)
	// A node whose map predates the upgrade refuses first_sent_at, and cannot get the next map from an isolated one.
	hasOldMap := func(n *node) bool { return core.has(n) && !n.process.clusterMap.Supports(protocol.Version5) }
	isKeyed := kind == quorum.Write && c.hasTinyArchive && shard.canCheckKeys(core) && !slices.ContainsFunc(c.nodes, hasOldMap)
	var isDone *bool
	if isKeyed {
		isDone = c.startKeyedLivenessCheck(target, core)
	} else {
		isDone = c.startLivenessCheck(target, kind, core)
	}
	c.runUntil(progressTimeout, func() string {
		c.overrideIfAsked(shard, kind, core)
		switch {
		case *isDone:
			c.count("progress with only a " + name + " quorum")
		case !c.hasLiveQuorums(shard, kind, core):
			c.count("quorum phase ended: a new table needs an isolated node")
		case isKeyed && !shard.canCheckKeys(core):
			c.count("quorum phase ended: a new file is only on isolated nodes")
		default:
			return fmt.Sprintf("the %s quorum %v of shard %d completes no %s", name, c.describeNodes(core), shard.id, name)
		}
		return ""
	})
	*isDone = true
}

// overrideIfAsked acts as an operator who knows that the disks of core are current, and only when a replica asks for that.
func (c *cluster) overrideIfAsked(shard *shardOracle, kind quorum.Kind, core nodeSet) {
	isAsking := func(n *node) bool {
		local := n.process.engine.InspectReplica(shard.id)
		return core.has(n) && local != nil && len(local.ListAwaitedVoters(kind)) > 0
	}
	if c.now >= c.nextTrustAt && slices.ContainsFunc(c.nodes, isAsking) {
		c.count("operator trusts the disks")
		c.discardShutdownRecords(core) // no image is restored after the fault phase
		c.trustDisks(core)
	}
}

// listDependableNodes omits the nodes that count as failed for the promise of progress.
func (c *cluster) listDependableNodes(shard *shardOracle) (nodes nodeSet) {
	for _, n := range c.nodes {
		if !c.damaged.has(n) && (c.options.RecoveryTimeout != 0 || !n.process.replicas[shard.id].Recovering) {
			nodes |= n.bit
		}
	}
	return nodes
}

func (c *cluster) hasLiveQuorums(shard *shardOracle, kind quorum.Kind, set nodeSet) bool {
	return !slices.ContainsFunc(shard.listLiveConfigs(), func(config *configEntry) bool { return !c.hasQuorum(&config.Config, kind, set) })
}

var livenessCommands = [...]command.Command{
	quorum.Read:  {Kind: command.Get},
	quorum.Write: {Kind: command.Add, Add: command.AddArguments{Create: true, Delta: 1, MaxBalance: command.NoMaxBalance}},
}

// startLivenessCheck sends operations to the receivers until one has a definite answer or the caller sets isDone.
// A node gets the next only after it has answered the last, so the check adds no backlog, and an unanswered operation fails it.
func (c *cluster) startLivenessCheck(target *key, kind quorum.Kind, receivers nodeSet) (isDone *bool) {
	return c.repeatUntilDefinite(target, livenessCommands[kind], receivers)
}

// startKeyedLivenessCheck is like startLivenessCheck for writes that need a check of the archive.
func (c *cluster) startKeyedLivenessCheck(target *key, receivers nodeSet) (isDone *bool) {
	return c.repeatUntilDefinite(target, buildKeyedLivenessWrite(), receivers)
}

func buildKeyedLivenessWrite() command.Command {
	request := livenessCommands[quorum.Write]
	request.Flags |= command.FlagIdempotencyKey
	return request
}

func (c *cluster) repeatUntilDefinite(target *key, request command.Command, receivers nodeSet) (isDone *bool) {
	isDone = new(bool)
	var awaited nodeSet
	var send func()
	send = func() {
		if *isDone {
			return
		}
		for _, n := range c.nodes {
			if (receivers &^ awaited).has(n) && (request.Kind.IsRead() || n.process.replicas[target.shard.id].IsLeader) {
				awaited |= n.bit
				sent := c.newOperation(target, request)
				c.sendAttempt(sent, n, func(result *command.Result) {
					// No shard can tell this write from the resend of an undated one whose file it has dropped. The refusal needs a commit too.
					isAmbiguous := sent.command.HasIdempotencyKey() && sent.command.FirstSentMs < target.shard.undatedHorizonMs
					awaited &^= n.bit
					*isDone = *isDone || result.Status.IsDefinite() || isAmbiguous && result.Status == command.StatusExpired
				})
			}
		}
		c.schedule(livenessRetryInterval, send)
	}
	send()
	return isDone
}

// runConvergencePhase requires that the healed cluster serves every key, converges and falls idle.
func (c *cluster) runConvergencePhase() {
	c.tracef("all nodes are connected")
	c.isWatchingIdleness, c.lastMessageAt = true, c.now
	for _, n := range c.nodes {
		n.adoptMap(c.clusterMap)
	}
	var checks []*bool
	for _, target := range c.keys[:c.keyCount] {
		checks = append(checks, c.startLivenessCheck(target, quorum.Write, ^nodeSet(0)), c.startLivenessCheck(target, quorum.Read, ^nodeSet(0)))
		for _, r := range c.routers {
			checks = append(checks, c.startRouterLivenessCheck(r, target, livenessCommands[quorum.Write]), c.startRouterLivenessCheck(r, target, livenessCommands[quorum.Read]))
		}
	}
	c.runUntil(progressTimeout, func() string {
		if slices.ContainsFunc(checks, func(isDone *bool) bool { return !*isDone }) {
			return "the healed cluster does not serve every key"
		}
		if c.hasRoutedOperations() {
			return "a router has unfinished operations"
		}
		if unfinished := c.findUnfinishedPayment(); unfinished != "" {
			return unfinished
		}
		if unfinished := c.findUnfinishedLedgerWork(); unfinished != "" {
			return unfinished
		}
		if unfinished := c.findUnfinishedUpgrade(); unfinished != "" {
			return unfinished
		}
		if unfinished := c.findArchiveObstacle(); unfinished != "" {
			return unfinished
		}
		if c.now-c.lastMessageAt < idleDuration {
			return "replicas still exchange messages"
		}
		return c.findDivergence()
	})
	for _, n := range c.nodes {
		n.process.addEngineCounts()
	}
}

func (c *cluster) findDivergence() string {
	for _, shard := range c.shards {
		head := shard.getLastCommitted()
		if c.findLeader(shard) == nil || len(head.config.Old.Members) > 0 {
			return fmt.Sprintf("shard %d has no leader or an unfinished change", shard.id)
		}
		for _, n := range c.nodes {
			state, isMember := &n.process.replicas[shard.id], head.config.Table.FindMember(n.id) >= 0
			if !isMember && state.last != nil {
				return fmt.Sprintf("%s keeps a removed replica of shard %d", n.name, shard.id)
			}
			if isMember && (state.last != head || state.AppliedIndex != head.position.Index || state.HasPendingJob || state.Recovering) {
				return fmt.Sprintf("%s has not caught up in shard %d", n.name, shard.id)
			}
		}
	}
	for _, n := range c.nodes {
		if leak := n.process.findLeak(); leak != "" {
			return leak
		}
	}
	return ""
}

func (p *process) findLeak() string {
	if index := slices.IndexFunc(p.attempts, func(pending *attempt) bool { return pending != nil }); index >= 0 {
		return fmt.Sprintf("%s has not answered ticket %d", p.name, index+1)
	}
	p.finishApplyJobs()
	if count := p.engine.CountPendingRequests(); count != 0 {
		return fmt.Sprintf("%s counts %d pending requests, expected 0", p.name, count)
	}
	if count := p.engine.InspectLookups().PendingChecks; count != 0 {
		return fmt.Sprintf("%s counts %d pending checks, expected 0", p.name, count)
	}
	stored, err := p.store.ListCheckpoints()
	requireNoError("list the checkpoints", err)
	for _, id := range stored {
		if !slices.ContainsFunc(p.replicas, func(state observedReplica) bool { return state.CheckpointID == id }) {
			return fmt.Sprintf("%s keeps checkpoint %016x, which no replica uses", p.name, id)
		}
	}
	return ""
}
