package filesync

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

// stageLimits are the constants of the lanes of a stage.
var stageLimits = [stageCount]struct {
	// timeout ends a task that makes no progress, and doubles with each failure in a row.
	timeout time.Duration
	// A node leads at most maxTasks tasks that are younger than pacedAge.
	// Older ones are stuck, and must not stop the other shards.
	maxTasks int
	pacedAge time.Duration
}{
	tailStage:  {timeout: 2 * time.Second, maxTasks: 16, pacedAge: 500 * time.Millisecond},
	mergeStage: {timeout: 10 * time.Second, maxTasks: 2, pacedAge: 5 * time.Second},
}

const (
	maxDoublings = 4
	// minReportedFailures in a row are shown to operators. A single one follows any restart of a builder.
	minReportedFailures = 2
	// taskRetryDelay follows the second failure in a row, and doubles with each further one.
	taskRetryDelay = 100 * time.Millisecond
	// ownCopyTimeout bounds how long an AddFile waits for the leader's own copy, with which its checks get the filter.
	ownCopyTimeout = 40 * time.Millisecond
)

// lane is the leader's state for one sequence of tasks.
type lane struct {
	task      task
	startedAt time.Duration
	// progressedAt starts the timeout. It is startedAt, or when fetchedBytes, the highest sum of the members' reports, last rose.
	progressedAt time.Duration
	fetchedBytes uint64
	// builderBootID is that of the builder's process when the task started.
	builderBootID uint64
	// inputCount is the result of countMergeInputs when the task started.
	inputCount int
	// sequence is that of the first offer with task as it is now. Only a report that echoes it refers to task.
	sequence uint64
	// quorumAt is when a write quorum first had the file, or 0.
	quorumAt time.Duration
	// addIndex is that of the task's AddFile, or 0. From then on the task stays until that entry is applied.
	addIndex uint64
	// failureCount counts the tasks since the last that added its file. failedBuilder is that of the latest.
	failureCount  int
	failedBuilder quorum.NodeID
	retryAt       time.Duration
	// lastDuration is that of the last task that added its file. On slow links it sets the timeout.
	lastDuration time.Duration
}

// taskPacer has the start times of the young tasks that a node leads in one lane.
type taskPacer struct{ startTimes []time.Duration }

func (p *taskPacer) acquire(laneIndex int, now time.Duration) bool {
	limits := stageLimits[getStage(laneIndex)]
	p.startTimes = slices.DeleteFunc(p.startTimes, func(startedAt time.Duration) bool { return now-startedAt > limits.pacedAge })
	if len(p.startTimes) >= limits.maxTasks {
		return false
	}
	p.startTimes = append(p.startTimes, now)
	return true
}

func (p *taskPacer) release(startedAt time.Duration) {
	index := slices.Index(p.startTimes, startedAt)
	if index >= 0 {
		p.startTimes = slices.Delete(p.startTimes, index, index+1)
	}
}

func (s *Shard) isTailFull(kind archive.Kind) bool {
	limitBytes := s.node.options.TailBytes
	if s.state.getTails(kind).nextNumber == 1 {
		// An even load fills the tails of all shards together. First tails of different sizes spread their files for good.
		phase := int64(bits.Reverse8(uint8(s.replica.GetShard() - 1)))
		limitBytes -= limitBytes * phase / (2 << 8)
	}
	return limitBytes > 0 && s.state.getSeries(kind).isTailFull(limitBytes, &s.node.options)
}

func (c *coordinator) advanceTasks() {
	for laneIndex := range c.lanes {
		c.noteFetchProgress(laneIndex)
		c.advanceTask(laneIndex)
	}
	c.updateUnavailableFiles()
	c.awaitedIndex = noIndex
	for kind := range archive.KindCount {
		c.freezeTail(kind)
		c.awaitIndex(c.freezeIndexes[kind])
	}
	for laneIndex := range c.lanes {
		c.startTask(laneIndex)
		c.shard.hasWork = c.shard.hasWork || c.lanes[laneIndex].task.id != 0
		c.awaitIndex(c.lanes[laneIndex].addIndex)
	}
}

// awaitIndex ignores 0.
func (c *coordinator) awaitIndex(index uint64) {
	if index != 0 {
		c.awaitedIndex = min(c.awaitedIndex, index)
	}
}

func (c *coordinator) freezeTail(kind archive.Kind) {
	s := c.shard
	if c.freezeIndexes[kind] > s.state.AppliedIndex {
		return
	}
	c.freezeIndexes[kind] = 0
	current := s.state.getTails(kind)
	if c.needsSplit(kind) {
		c.splitFrozenTail(kind)
		return
	}
	isRequested := s.node.options.TailBytes > 0 && current.tailBytes > 0 &&
		slices.ContainsFunc(c.members, func(member memberState) bool { return member.report.freezeTails[kind] == current.nextNumber })
	if !current.hasFrozen && (s.isTailFull(kind) || isRequested) && s.store.CanPropose() {
		c.freezeIndexes[kind] = s.store.ProposeFreeze(kind, current.nextNumber, s.node.options.TailBytes)
	}
}

// needsSplit is false after this leader's split, which leaves a frozen tail oversized only if it is one record or one hash.
func (c *coordinator) needsSplit(kind archive.Kind) bool {
	state := &c.shard.state
	return state.isFrozenOversized(kind) && c.splitTails[kind] != state.getTails(kind).frozenExtent.Tails.Last
}

func (c *coordinator) splitFrozenTail(kind archive.Kind) {
	s := c.shard
	s.hasWork = true
	if !s.store.CanPropose() {
		return
	}
	tail := s.state.getTails(kind).frozenExtent.Tails.Last
	if index, ok := s.store.ProposeSplit(kind, tail); ok {
		c.freezeIndexes[kind] = index
		c.splitTails[kind] = tail
	}
}

// isFailing reports that a tail or a merge has not become a file in several attempts, or is too large for one.
func (c *coordinator) isFailing() bool {
	return slices.ContainsFunc(c.lanes[:], func(current lane) bool { return current.failureCount >= minReportedFailures }) ||
		c.needsSplit(archive.OutcomeKind) || c.needsSplit(archive.HistoryKind)
}

func (c *coordinator) startTask(laneIndex int) {
	s := c.shard
	current := &c.lanes[laneIndex]
	if current.task.id != 0 {
		return
	}
	extent, ok := c.planExtent(laneIndex)
	if !ok {
		current.failureCount = 0 // an input of the failed tasks is dropped, expired or known to be unavailable
	}
	if !ok || !s.replica.CanPropose() {
		return
	}
	if s.getNow() < current.retryAt || !s.node.pacing[laneIndex].acquire(laneIndex, s.getNow()) {
		s.hasWork = true
		return
	}
	if !s.state.needsFile(extent) {
		invariant.Failf("shard %d has planned a task for the extent %+v, which its catalog would refuse", s.replica.GetShard(), extent)
	}
	c.lastTaskID++
	current.task = task{id: c.lastTaskID, builder: c.chooseBuilder(laneIndex), extent: extent}
	current.builderBootID = s.node.host.GetBootID(current.task.builder)
	current.startedAt = s.getNow()
	current.progressedAt = s.getNow()
	current.inputCount = c.countMergeInputs(laneIndex)
	current.sequence = c.offer.sequence + 1
	if extent.Kind == archive.OutcomeKind && getStage(laneIndex) == tailStage && current.failureCount == 0 {
		// The leader applies the AddFile on the event loop, which would otherwise sum the records.
		frozen := s.state.Frozen
		s.startJob(JobBuild, func(archive.Disk) { frozen.GetSummary() }, func() {})
	}
}

func (c *coordinator) planExtent(laneIndex int) (extent archive.Extent, ok bool) {
	s := c.shard
	kind := getKind(laneIndex)
	switch {
	case getStage(laneIndex) == tailStage:
		current := s.state.getTails(kind)
		return current.frozenExtent, current.hasFrozen && c.freezeIndexes[kind] == 0 && !c.needsSplit(kind)
	case c.isMergeSettled[kind]:
		return archive.Extent{}, false
	}
	extent, ok = s.state.getSeries(kind).planMerge(s, c.buildUnavailablePredicate())
	c.isMergeSettled[kind] = !ok
	return extent, ok
}

// chooseBuilder takes turns among the best members. The leader comes late, since it has the most other work.
func (c *coordinator) chooseBuilder(laneIndex int) (best quorum.NodeID) {
	const (
		leads = 1 << iota
		unfit
		behind
		failedLast
		lacksInputs
		down
	)
	s := c.shard
	current := &c.lanes[laneIndex]
	bestPenalty := 0
	for offset := range c.members {
		candidate := &c.members[(int(c.lastTaskID%uint64(len(c.members)))+offset)%len(c.members)]
		health := s.getHealth(candidate.node)
		isSelf := candidate.node == s.getSelf()
		penalty := selectIf(isSelf && current.failureCount == 0, leads) |
			selectIf(!health.IsFitSuccessor(), unfit) |
			selectIf(!isSelf && !s.replica.IsReady(candidate.node), behind) |
			selectIf(candidate.node == current.failedBuilder, failedLast) |
			selectIf(health.Down, down)
		// After a failure every member gets its turn, since one that lacks some file may still have these inputs.
		if getStage(laneIndex) == mergeStage && current.failureCount < 2 {
			penalty |= selectIf(candidate.report.coverage == coversSome, lacksInputs)
		}
		if best == 0 || penalty < bestPenalty {
			best = candidate.node
			bestPenalty = penalty
		}
	}
	return best
}

func (c *coordinator) advanceTask(laneIndex int) {
	s := c.shard
	current := &c.lanes[laneIndex]
	hasFile := func(member *memberState) bool { return current.getProgress(laneIndex, member).hasFile }
	switch {
	case current.task.id == 0 || current.addIndex > s.state.AppliedIndex:
	case current.addIndex != 0:
		// The catalog need not list a file that was added: it may have expired at once.
		c.endTask(laneIndex, s.state.needsFile(current.task.extent))
	case isKnown(&current.task.file) && c.isWriteQuorum(hasFile):
		current.quorumAt = cmp.Or(current.quorumAt, s.getNow())
		awaitsFilter := current.task.extent.Kind == archive.OutcomeKind && !hasFile(c.findMember(s.getSelf())) &&
			s.getNow()-current.quorumAt < ownCopyTimeout
		if !awaitsFilter && s.store.CanPropose() {
			current.addIndex = s.store.ProposeAddFile(current.task.file)
		}
	case c.countMergeInputs(laneIndex) != current.inputCount:
		// A drop or an expiry has removed an input, so the members' checks may reject a file that has its records.
		c.endTask(laneIndex, false)
	case c.isTaskLost(laneIndex):
		c.endTask(laneIndex, true)
	case !isKnown(&current.task.file):
		built := current.getProgress(laneIndex, c.findMember(current.task.builder)).built
		if built.Extent == current.task.extent {
			current.task.file = built
			current.sequence = c.offer.sequence + 1
		}
	}
}

// countMergeInputs returns 0 unless the lane's task is a merge of outcomes.
func (c *coordinator) countMergeInputs(laneIndex int) int {
	if getStage(laneIndex) != mergeStage || getKind(laneIndex) != archive.OutcomeKind {
		return 0
	}
	merge, _ := c.shard.state.Catalog.PrepareMerge(c.lanes[laneIndex].task.extent)
	return len(merge.Inputs)
}

// getProgress returns the zero value unless member, which may be nil, has reported on the task as it is now.
func (l *lane) getProgress(laneIndex int, member *memberState) taskProgress {
	if member == nil || member.report.offerSequence < l.sequence {
		return taskProgress{}
	}
	return member.report.progress[laneIndex]
}

// isTaskLost reports a timeout, or a fault of the builder while every other member that has the file is down.
func (c *coordinator) isTaskLost(laneIndex int) bool {
	s := c.shard
	current := &c.lanes[laneIndex]
	timeout := max(stageLimits[getStage(laneIndex)].timeout, 2*current.lastDuration)
	if s.getNow()-current.progressedAt > timeout<<min(current.failureCount, maxDoublings) {
		return true
	}
	node := current.task.builder
	for index := range c.members {
		holder := &c.members[index]
		if holder.node != node && current.getProgress(laneIndex, holder).hasFile && !s.getHealth(holder.node).Down {
			return false
		}
	}
	builder := c.findMember(node)
	health := s.getHealth(node)
	// After one failure a slow builder gets its time, because all may be slow.
	return builder == nil || current.getProgress(laneIndex, builder).hasBuildFailed || health.Down ||
		health.Suspect && current.failureCount == 0 || s.node.host.GetBootID(node) != current.builderBootID
}

func (c *coordinator) endTask(laneIndex int, hasFailed bool) {
	current := &c.lanes[laneIndex]
	c.shard.node.pacing[laneIndex].release(current.startedAt)
	next := lane{lastDuration: min(c.shard.getNow()-current.startedAt, stageLimits[getStage(laneIndex)].timeout<<maxDoublings)}
	if hasFailed {
		next.lastDuration = current.lastDuration
		next.failureCount = current.failureCount + 1
		next.failedBuilder = current.task.builder
	}
	if next.failureCount > 1 {
		next.retryAt = c.shard.getNow() + taskRetryDelay<<min(next.failureCount-2, maxDoublings)
	}
	*current = next
}

func (c *coordinator) releaseLanes() {
	for laneIndex := range c.lanes {
		if c.lanes[laneIndex].task.id != 0 {
			c.endTask(laneIndex, false)
		}
	}
}
