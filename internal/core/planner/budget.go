package planner

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// priority selects the limit that applies to a change.
type priority uint8

const (
	// optional changes improve a shard that works well; they are paced.
	optional priority = iota
	// corrective changes take a slow node out of the critical path; their concurrency is bounded.
	corrective
	// mandatory changes restore the policy or the failure margin; they are never delayed.
	mandatory
)

const (
	maxCorrectiveChanges = 32
	maxOptionalChanges   = 4
	// A join copies a whole shard, so the setting max_concurrent_moves allows few optional ones at once on one
	// leader. A corrective one spends most of its time waiting for slow voters.
	maxCorrectiveJoins = 24
)

type joinSlot struct {
	shard  quorum.ShardID
	seenAt time.Duration
	// Each of receivers is being sent dataBytes, and will then fetch archiveBytes.
	receivers               []quorum.NodeID
	dataBytes, archiveBytes int64
}

// budget limits the changes that one node starts.
type budget struct {
	changeCount    int
	nextOptionalAt time.Duration
	joins          []joinSlot
}

func (b *budget) beginRound(now time.Duration, changesInFlight int) {
	b.changeCount = changesInFlight
	b.joins = slices.DeleteFunc(b.joins, func(slot joinSlot) bool { return now-slot.seenAt > joinExpiry })
}

func (b *budget) admitChange(level priority, now time.Duration) bool {
	switch {
	case level == corrective && b.changeCount >= maxCorrectiveChanges:
		return false
	case level == optional && (b.changeCount >= maxOptionalChanges || now < b.nextOptionalAt):
		return false
	case level == optional:
		b.nextOptionalAt = now + optionalInterval
	}
	b.changeCount++
	return true
}

func (b *budget) hasJoinSlot(level priority, maxOptionalJoins int) bool {
	return len(b.joins) < maxOptionalJoins || level != optional && len(b.joins) < maxCorrectiveJoins
}

func (b *budget) reserveJoinSlot(slot joinSlot) {
	b.releaseJoinSlot(slot.shard)
	b.joins = append(b.joins, slot)
}

func (b *budget) sumJoinBytes(receiver quorum.NodeID) (dataBytes, archiveBytes int64) {
	for _, slot := range b.joins {
		if slices.Contains(slot.receivers, receiver) {
			dataBytes += slot.dataBytes
			archiveBytes += slot.archiveBytes
		}
	}
	return dataBytes, archiveBytes
}

func (b *budget) releaseJoinSlot(shard quorum.ShardID) {
	b.joins = slices.DeleteFunc(b.joins, func(slot joinSlot) bool { return slot.shard == shard })
}
