package router

// A Watch does not read idle shards at each poll. It asks each node once for the applied indexes of the shards that it
// leads, and reads those whose index has changed, or that no node has reported. The indexes only decide when to read:
// a wrong one can delay a change until the shard's next periodic read, and never skip it.

import (
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// The poll interval is most of a change's delay. It grows with the shards, since a poll reads each busy one.
	minPollInterval      = 50 * time.Millisecond
	maxPollInterval      = 100 * time.Millisecond
	pollIntervalPerShard = 100 * time.Microsecond
	// maxReportAge makes a poll read the shards of a node that has stopped answering.
	maxReportAge = maxPollInterval * 3 / 2
	// Each shard is read periodically, at most once in minPeriodicReadInterval, and all together once in periodicReadSpacing.
	minPeriodicReadInterval = 2 * time.Second
	periodicReadSpacing     = 25 * time.Millisecond
	// maxWatchProbes bounds the ListAppliedIndexes in flight, and watchProbeTimeout the duration of one.
	maxWatchProbes    = 1024
	watchProbeTimeout = time.Second
)

// shardActivity is what a Watch knows of a shard's log.
type shardActivity struct {
	// appliedIndex is that of the last page, which has arrived at readAt. That is zero after a failed read.
	appliedIndex uint64
	readAt       time.Time
	// node has last reported the shard or answered a read, and is 0 before. reportedAt is the time of the last report.
	node       quorum.NodeID
	reportedAt time.Time
}

func (a *shardActivity) noteRead(responder quorum.NodeID, appliedIndex uint64) {
	a.node = responder
	a.appliedIndex = appliedIndex
	a.readAt = time.Now()
}

func (w *watchCall) getPollInterval() time.Duration {
	return min(max(minPollInterval, time.Duration(len(w.shards))*pollIntervalPerShard), maxPollInterval)
}

func (w *watchCall) pollShards() {
	now := time.Now()
	periodicReadInterval := max(minPeriodicReadInterval, time.Duration(len(w.shards))*periodicReadSpacing)
	probedNodes := map[quorum.NodeID]bool{0: true}
	// A random start keeps one shard without a quorum from failing every probe of its node.
	offset := rand.IntN(len(w.shards))
	for index := range w.shards {
		shard := &w.shards[(offset+index)%len(w.shards)]
		if shard.isBehind || now.Sub(shard.reportedAt) > maxReportAge || now.Sub(shard.readAt) > periodicReadInterval {
			w.scheduleRead(shard)
		}
		if !probedNodes[shard.node] && w.probeCount < maxWatchProbes {
			probedNodes[shard.node] = true
			w.probeCount++
			w.submitRequest(shard.id, &command.Command{Kind: command.ListAppliedIndexes}, now.Add(watchProbeTimeout), &watchResult{})
		}
	}
}

func (w *watchCall) handleProbeResult(result *watchResult) {
	w.probeCount--
	if result.Status != command.StatusOK {
		return
	}
	now := time.Now()
	command.VisitAppliedIndexes(result.Value, func(id quorum.ShardID, appliedIndex uint64) {
		index := int(id) - int(w.shards[0].id)
		if index < 0 || index >= len(w.shards) {
			return
		}
		shard := &w.shards[index]
		shard.node = result.responder
		shard.reportedAt = now
		if appliedIndex != shard.appliedIndex {
			w.scheduleRead(shard)
		}
	})
}
