package sim

// The archive's limits are tiny, so that a run of a second crosses freezes, merges and checks on disk and at peers.

import (
	"slices"
	"strings"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// One seed in plainSeedInterval keeps the production limits, under which only a retention or an upgrade makes files.
const plainSeedInterval = 7

var (
	copyDamage      = fault{"archive copy damaged", (*cluster).damageRandomCopy}
	leaderCopyLoss  = fault{"leader's archive damaged", (*cluster).damageLeaderCopies}
	fileLoss        = fault{"all copies of a file damaged", (*cluster).damageAllCopies}
	retentionChange = fault{"retention changed", (*cluster).changeRetention}
	archiveFaults   = []fault{
		copyDamage, leaderCopyLoss, fileLoss, retentionChange,
		{"archive stalled", func(c *cluster) { setTemporarily(c, &c.drawVictim().archiveDelay, c.drawDuration(600*millisecond)) }},
		{"background jobs stalled", func(c *cluster) { setTemporarily(c, &c.drawVictim().backgroundDelay, c.drawDuration(time.Second)) }},
		{"saves refused", func(c *cluster) { setForTailFault(c, &c.drawVictim().refusesSaves, true) }},
		{"fetches refused", func(c *cluster) { setForTailFault(c, &c.areFetchesRefused, true) }},
		{"crashes after archive steps", func(c *cluster) { setTemporarily(c, &c.archiveCrashPercent, pick(c.random, 2, 10)) }},
		{"handover to a lagging member", (*cluster).handOverToLaggingMember},
		{"holder drained beside members without files", (*cluster).drainHolder},
		{"read-only", (*cluster).refuseNewWrites},
		{"scrub", func(c *cluster) { c.scrubArchive(c.drawVictim()) }},
	}
)

type archiveFaultState struct {
	areFetchesRefused   bool
	archiveCrashPercent int
	// nextDropAt gives a DropFile time to commit before the operator repeats it.
	nextDropAt time.Duration
}

// configureArchive follows any other change of s.
func (c *cluster) configureArchive(s *scenario) {
	s.hasTinyArchive = true
	s.options.Archive = c.drawArchiveOptions()
	s.options.MaxTailBytes = pick(c.random, 2<<10, s.options.MaxTailBytes, s.options.MaxTailBytes)
	s.variesArchiveOptions = c.drawPercent(25)
	s.keyedPercent = pick(c.random, 30, 80, 80)
	s.undatedPercent = pick(c.random, 0, 30, 70)
	s.readPercent = min(s.readPercent, 60)
	s.settings.IdempotencyRetention = pick(c.random, placement.UnlimitedRetention, placement.UnlimitedRetention, shortRetention)
	if s.protocolVersion != 0 {
		s.settings.IdempotencyRetention = idempotencyRetention // until changeRetention
	} else if s.settings.IdempotencyRetention == shortRetention && s.undatedPercent < 70 { // the rest are like upgraded clusters
		s.settings.RequiresFirstSend = true
		s.undatedPercent /= 4
	}
	// The other faults keep at least half of the injections.
	s.faults = slices.Repeat(s.faults, 1+2/len(s.faults))
	for _, index := range c.random.Perm(len(archiveFaults))[:c.random.IntN(4)] {
		s.faults = append(s.faults, archiveFaults[index])
	}
}

func (c *cluster) drawArchiveOptions() filesync.Options {
	options := filesync.DefaultOptions()
	options.TailBytes = pick[int64](c.random, 1, 150, 150, 600)
	options.TailBudgetBytes = pick[int64](c.random, 300, 1<<20, 1<<20)
	options.FilterBytes = pick[int64](c.random, 0, 100, 400, 1<<10, 4<<10, 1<<20)
	options.MergedFileBytes = pick(c.random, 16<<10, 32<<10, 1<<20)
	options.TierRunCount = 4
	options.HistoryTailFactor = 2
	options.CopyBytesPerSecond = pick[int64](c.random, 256<<10, 64<<20)
	options.MergeBytesPerSecond = 4 * options.CopyBytesPerSecond
	return options
}

func isArchivePath(path string) bool { return strings.HasPrefix(path, archiveDirectory) }

// maybeCrashAfterArchiveStep crashes p, or all nodes, before or just after p reports the step.
func (c *cluster) maybeCrashAfterArchiveStep(p *process) {
	if !c.drawPercent(c.archiveCrashPercent) {
		return
	}
	c.schedule(c.drawDuration(pick(c.random, 0, 4*(c.networkLatency+c.diskLatency))), func() {
		if c.isInjecting {
			c.count("archive: crash after a step")
			c.crashNodes(pick(c.random, p.bit, p.bit, p.bit, ^nodeSet(0)))
		}
	})
}

// handOverToLaggingMember lets a member miss some files and their entries, and makes it the leader as it catches up.
// The newest writes are resent to it during its election, so it may check them before it has applied those entries.
func (c *cluster) handOverToLaggingMember() {
	const lagDuration, handoverDuration = 150 * millisecond, 30 * millisecond
	shard := pick(c.random, c.shards[1:]...)
	successor := c.drawMembers(shard)[0]
	c.scheduleRepairAfter(lagDuration, c.addFilter(&messageFilter{kind: replica.Append, receivers: successor.bit, needsPayload: true}))
	// An offer would make it apply them.
	c.scheduleRepairAfter(lagDuration+handoverDuration, c.addFilter(&messageFilter{kind: filesync.OfferMessage, receivers: successor.bit}))
	endAt := c.now + lagDuration + handoverDuration
	var step func()
	step = func() {
		if !c.isInjecting || c.now > endAt || successor.process == nil || len(shard.retained) == 0 {
			return
		}
		state := &successor.process.replicas[shard.id]
		recent := pick(c.random, shard.retained[max(len(shard.retained)-12, 0):]...)
		leader := c.findLeader(shard)
		switch {
		case state.IsLeader:
			return
		case leader != nil && leader.replicas[shard.id].Term >= state.Term:
			leader.post(func() { _ = leader.engine.InspectReplica(shard.id).HandOverTo(successor.id) }) // The next step repeats a refused one.
		case recent.recordedAt != 0:
			c.sendAttempt(recent.first, successor, func(*command.Result) {})
		}
		c.schedule(max(c.wakeLatency/2, millisecond/4), step)
	}
	c.schedule(lagDuration, step)
}

// drainHolder lets only a minimal write quorum save the new files, and then drains one of those nodes while it is cut off.
func (c *cluster) drainHolder() {
	const writeDuration, absenceDuration, refusalDuration = 200 * millisecond, time.Second, 3 * time.Second
	shard := pick(c.random, c.shards[1:]...)
	members := c.drawMembers(shard)
	var holders nodeSet
	var victim *node
	for _, member := range members {
		if !c.hasQuorum(&shard.getLastCommitted().config.Config, quorum.Write, holders) {
			holders |= member.bit
			victim = member
		}
	}
	if slices.ContainsFunc(c.nodes, func(n *node) bool { return n.refusesSaves }) {
		return
	}
	for _, n := range c.listNodes(^holders) {
		n.refusesSaves = true
		c.scheduleRepairAfter(refusalDuration, func() { n.refusesSaves = false })
	}
	c.schedule(writeDuration, func() {
		next, err := c.clusterMap.DrainNode(victim.name)
		if c.isInjecting && err == nil { // a drain is refused if too few nodes would remain
			c.isolateNodes(victim.bit, absenceDuration)
			c.spreadMap(next)
		}
	})
}

// damageCopy does not stop the node, which finds out at its next read or scrub.
func (c *cluster) damageCopy(victim *node, file *archiveFile) {
	if !file.hasGoodCopyOn(victim) {
		return
	}
	c.tracef("%s damages %.8s", victim.name, file.descriptor.Name)
	c.count("archive: copy damaged")
	switch c.random.IntN(4) {
	case 0:
		victim.fs.LoseFile(file.path)
	case 1:
		victim.fs.EditFile(file.path, func(data []byte) []byte { return data[:c.random.IntN(len(data))/memfs.BlockBytes*memfs.BlockBytes] })
	case 2:
		victim.fs.EditFile(file.path, func(data []byte) []byte { return make([]byte, len(data)) })
	default:
		victim.fs.CorruptMatching(func(path string) bool { return path == file.path }, c.random.Uint64())
	}
}

func (c *cluster) damageRandomCopy() {
	if shard := c.drawShard(); len(shard.listed) > 0 {
		c.damageCopy(c.drawVictim(), pick(c.random, shard.listed...))
	}
}

func (c *cluster) damageLeaderCopies() {
	shard := c.drawShard()
	if leader := c.findLeader(shard); leader != nil {
		for _, file := range shard.listed {
			c.damageCopy(leader.node, file)
		}
	}
}

func (c *cluster) damageAllCopies() {
	shard := c.drawShard()
	if len(shard.listed) == 0 {
		return
	}
	file := pick(c.random, shard.listed...)
	for _, n := range c.nodes {
		c.damageCopy(n, file)
	}
	c.schedule(c.drawDuration(time.Second), func() {
		if c.isInjecting {
			c.dropLostFiles(shard)
		}
	})
}

// dropLostFiles acts as the operator, for the files that have no good copy on any node.
func (c *cluster) dropLostFiles(shard *shardOracle) {
	leader := c.findLeader(shard)
	for _, file := range shard.listed {
		if leader == nil || c.findGoodCopies(file) != 0 {
			continue
		}
		if file.hasOutcomes() {
			c.spreadMap(c.clusterMap.RequireFirstSend())
		}
		drop := command.DropFileArguments{Name: file.descriptor.Name, UnixMs: leader.readClock().UnixMs}
		c.sendAttempt(c.newCheckedOperation(shard.buildEmptyKey(), drop.BuildCommand(), func(*command.Result) {}), leader.node, func(*command.Result) {})
		c.nextDropAt = c.now + 200*millisecond
	}
}

// scrubArchive reports the node's damaged copies to its engine, as package node does.
func (c *cluster) scrubArchive(n *node) {
	p := n.process
	if p == nil {
		return
	}
	for _, shard := range c.shards {
		local := p.engine.InspectReplica(shard.id)
		for _, file := range shard.listed {
			if local != nil && local.GetFiles().HasFile(file.descriptor.Name) && !file.hasGoodCopyOn(n) {
				c.count("archive: scrub finds damage")
				p.post(func() { p.engine.NoteDamagedArchiveFile(archive.Key{Shard: shard.id, Name: file.descriptor.Name}) })
			}
		}
	}
}

// changeSetting does what `wqkv settings set` does.
func (c *cluster) changeSetting(name, value string) {
	next, err := c.clusterMap.ChangeSettings(map[string]string{name: value}, true)
	requireNoError("set "+name, err)
	next.NoteRetentionEnd(c.clusterMap, c.readClientClockMs())
	c.spreadMap(next)
}

func (c *cluster) changeRetention() {
	if c.clusterMap.Supports(protocol.Version5) {
		retention := pick(c.random, placement.UnlimitedRetention, shortRetention, 2*shortRetention)
		c.minRetention = min(c.minRetention, retention)
		c.changeSetting("idempotency_retention", placement.FormatRetention(retention))
	}
}

// refuseNewWrites makes the leaders decide from a check whether a write is a resend.
func (c *cluster) refuseNewWrites() {
	if !c.clusterMap.Supports(protocol.Version5) {
		return
	}
	c.changeSetting("read_only", "true")
	c.readOnlyRevision = c.clusterMap.Revision
	c.scheduleRepair(func() { c.changeSetting("read_only", "false") })
}
