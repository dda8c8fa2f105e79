package quorum

import (
	"math/bits"
	"slices"

	"bunting.example/wqkv/internal/base/prefetch"
)

// Kind selects the threshold that a quorum needs. Commits and elections use Write.
type Kind uint8

// The kinds of quorum.
const (
	Read Kind = iota
	Write
)

// Set is a bit mask over the indexes of Voters.Nodes.
type Set uint32

// With returns the set plus index.
func (s Set) With(index int) Set { return s | 1<<index }

// Has reports whether index is in the set.
func (s Set) Has(index int) bool { return s&(1<<index) != 0 }

// Flags describe the state of a replica at the moment it sent a reply.
type Flags uint8

const (
	// Recovering: the replica has started since it last caught up, so its disk may be old.
	Recovering Flags = 1 << iota
	// Lost: the replica is known to have forgotten state.
	Lost
	// Waiting: a recovering replica has not yet heard from every witness, or waited the recovery timeout.
	Waiting
	// Verified: the machine's memory says that the disk of a recovering replica is current.
	// The flag is positive, so that a release without it never looks verified.
	Verified
	// Unobservable: the replica may count in a trusted quorum, so no coordinator may take it for unverified by observing it.
	Unobservable
	// Unflushed marks the early copy of a reply that waits for a flush. It can only make a member observed.
	Unflushed
	// Recorded: the disk of a recovering replica has a shutdown record, from protocol version 6 on.
	Recorded
	// Volatile marks an unflushed reply that only a restart of its sender can undo, which then leaves the disk unverified.
	// Only a replica that is known to be current sets it, and only other ones set Unobservable, so the two share a bit.
	Volatile = Unobservable
)

// Replies is the evidence of one round.
type Replies struct {
	Accepted, Recovering, Lost, Waiting, Verified Set
	// Silent members have been of no use for the recovery timeout.
	Silent Set
	// Observed members have not accepted, but have shown that they know of nothing that the coordinator lacks.
	Observed Set
	// Volatile members have not flushed, but have accepted in memory.
	Volatile Set
	// HasScopedTrust is true if no node runs a release in which a trust command verifies a disk.
	HasScopedTrust bool
	// HasIntersectingRecoveries is true if every node applies intersectsOtherRecoveries.
	HasIntersectingRecoveries bool
	// Trusted members replied from the incarnation that received the same trust command as the coordinator.
	Trusted Set
	// Recorded members have a shutdown record. Records is nil if the coordinator knows no record or intent.
	Recorded Set
	Records  *ShutdownRecords
}

// Add records an accepting reply with the flags that it carried.
func (r *Replies) Add(index int, flags Flags) {
	r.Accepted = r.Accepted.With(index)
	if flags&Recovering != 0 {
		r.Recovering = r.Recovering.With(index)
	}
	if flags&Lost != 0 {
		r.Lost = r.Lost.With(index)
	}
	if flags&Waiting != 0 {
		r.Waiting = r.Waiting.With(index)
	}
	if flags&Verified != 0 {
		r.Verified = r.Verified.With(index)
	}
	if flags&Recorded != 0 {
		r.Recorded = r.Recorded.With(index)
	}
}

// Voters is one table, or the two of a joint change, in a form that is fast to count.
type Voters struct {
	// Nodes is the union of the tables' members.
	Nodes  []NodeID
	tables []indexedTable
}

type indexedTable struct {
	votes      [2 * MaxMembers]uint8
	withVotes  Set
	thresholds [2]int
	// storedReadThreshold is at most thresholds[Read]. A process of an earlier release reads with it.
	storedReadThreshold int
	// maxOldDisks is the largest minority of the members, and at least 1.
	maxOldDisks int
	// members includes those without votes. tieBreaker is the first of those, or else the first member.
	members, tieBreaker Set
}

// NewVoters combines up to two tables. Tables without members are skipped.
func NewVoters(tables ...Table) Voters {
	var voters Voters
	for _, table := range tables {
		if len(table.Members) == 0 {
			continue
		}
		indexed := indexedTable{
			thresholds:          [2]int{Read: table.GetEffectiveReadThreshold(), Write: table.WriteThreshold},
			storedReadThreshold: table.ReadThreshold,
			maxOldDisks:         max((len(table.Members)-1)/2, 1),
		}
		for _, member := range table.Members {
			if !slices.Contains(voters.Nodes, member.Node) {
				voters.Nodes = append(voters.Nodes, member.Node)
			}
			index := slices.Index(voters.Nodes, member.Node)
			indexed.members = indexed.members.With(index)
			if indexed.tieBreaker == 0 || member.Votes == 0 && indexed.tieBreaker&indexed.withVotes != 0 {
				indexed.tieBreaker = Set(0).With(index)
			}
			if member.Votes > 0 {
				indexed.votes[index] = uint8(member.Votes)
				indexed.withVotes = indexed.withVotes.With(index)
			}
		}
		voters.tables = append(voters.tables, indexed)
	}
	return voters
}

// Prefetch prefetches what HasQuorum reads.
func (v *Voters) Prefetch() { prefetch.Slice(v.tables) }

// WithVotes returns the members that have votes in any table.
func (v *Voters) WithVotes() Set {
	var set Set
	for index := range v.tables {
		set |= v.tables[index].withVotes
	}
	return set
}

// ReachesThreshold reports whether set reaches the threshold in every table, whatever its flags.
func (v *Voters) ReachesThreshold(kind Kind, set Set) bool {
	return v.HasQuorum(kind, Replies{Accepted: set})
}

// HasQuorum reports whether replies are a quorum in every table.
func (v *Voters) HasQuorum(kind Kind, replies Replies) bool {
	for index := range v.tables {
		if !v.tables[index].hasQuorum(kind, replies) {
			return false
		}
	}
	return len(v.tables) > 0
}

// CountVotes returns the votes of set and the threshold, in the table where set is furthest from it.
func (v *Voters) CountVotes(kind Kind, set Set) (reached, needed int) {
	for index := range v.tables {
		table := &v.tables[index]
		votes := table.sumVotes(set)
		if index == 0 || table.thresholds[kind]-votes > needed-reached {
			reached, needed = votes, table.thresholds[kind]
		}
	}
	return reached, needed
}

// hasQuorum never lets a recovering replica stand in for another member: its
// reply counts only in addition to those of all the others that can answer.
func (t *indexedTable) hasQuorum(kind Kind, replies Replies) bool {
	threshold := t.thresholds[kind]
	if t.sumVotes(replies.Accepted&^replies.Recovering) >= threshold {
		return true
	}
	missing := t.withVotes &^ replies.Accepted
	if missing == 0 && t.sumVotes(replies.Lost) < t.thresholds[Write] {
		return true
	}
	if missing&^replies.Silent != 0 {
		return false
	}
	if replies.Recorded != 0 && t.sumVotes(t.applyShutdownRecords(&replies)) >= threshold {
		return true
	}
	if replies.Trusted != 0 {
		t.limitTrust(&replies)
	}
	counted := replies.Accepted &^ replies.Lost &^ replies.Waiting
	// The operator's word covers only the members that received it, so they must intersect every write quorum by themselves.
	if t.sumVotes(counted&replies.Trusted) >= threshold {
		return true
	}
	if t.sumVotes(counted) < threshold {
		return false
	}
	absent := ^replies.Accepted | replies.Lost
	unverified := replies.Recovering &^ replies.Verified
	return t.toleratesOldDisks(kind, absent, unverified, t.maxOldDisks) && t.intersectsOtherRecoveries(^absent, unverified) ||
		kind == Write && t.hasQuorumBesideStalledVoters(replies, missing)
}

// toleratesOldDisks reports that the absent members and oldDiskCount unverified ones are no quorum that conflicts with kind.
// Whichever of those have old disks, another member that replied then remembers every committed write. A write also
// conflicts with a read quorum, since an unverified disk may be the clone of one whose process still answers reads.
func (t *indexedTable) toleratesOldDisks(kind Kind, absent, unverified Set, oldDiskCount int) bool {
	limit := t.thresholds[Write]
	if kind == Write {
		limit = min(limit, t.storedReadThreshold)
	}
	return t.sumVotes(absent)+t.sumLargestVotes(unverified&^absent, oldDiskCount) < limit
}

// intersectsOtherRecoveries reports that the absent members and a minority of the unverified ones have at most half the votes,
// and half only without the tie breaker. Two quorums with unverified members could otherwise share nothing but the
// clones of one and the old disks of the other. With an odd sum of votes and the lowest W, toleratesOldDisks implies this.
func (t *indexedTable) intersectsOtherRecoveries(present, unverified Set) bool {
	unverifiedVotes := t.sumLargestVotes(unverified&present, t.maxOldDisks)
	doubtfulVotes, totalVotes := t.sumVotes(^present)+unverifiedVotes, t.sumVotes(t.withVotes)
	return unverifiedVotes == 0 || 2*doubtfulVotes < totalVotes || 2*doubtfulVotes == totalVotes && t.tieBreaker&present&^unverified != 0
}

// sumLargestVotes returns the votes of the count members of set that have the most.
func (t *indexedTable) sumLargestVotes(set Set, count int) int {
	var votes [len(t.votes)]uint8
	for index := range votes {
		if set.Has(index) {
			votes[index] = t.votes[index]
		}
	}
	slices.Sort(votes[:])
	total := 0
	for _, memberVotes := range votes[len(votes)-count:] {
		total += int(memberVotes)
	}
	return total
}

func (t *indexedTable) sumVotes(set Set) int {
	total := 0
	for set &= t.withVotes; set != 0; set &= set - 1 {
		total += int(t.votes[bits.TrailingZeros32(uint32(set))])
	}
	return total
}
