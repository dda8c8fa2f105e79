// Package quorum defines vote tables and decides which sets of replies form a quorum.
package quorum

import (
	"encoding/binary"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
)

// NodeID identifies a node. Zero means no node.
type NodeID uint64

// ShardID identifies a shard.
type ShardID uint32

// SystemShard contains the cluster map. Data shards are numbered from 1.
const SystemShard ShardID = 0

const (
	// MaxMembers bounds a table, joining members included.
	MaxMembers = 12
	// MaxVotes bounds the votes of one member.
	MaxVotes = 100
)

// Member is a replica and its votes. With zero votes it receives the log and counts in no quorum.
type Member struct {
	Node  NodeID
	Votes int
}

// Table is one version of a shard's vote assignment. It is immutable once shared.
type Table struct {
	Epoch          uint64
	Members        []Member
	ReadThreshold  int
	WriteThreshold int
}

// SumVotes returns the votes of all members.
func (t Table) SumVotes() int {
	total := 0
	for _, member := range t.Members {
		total += member.Votes
	}
	return total
}

// SumHeaviestVotes returns the most votes that memberCount members have together.
func (t Table) SumHeaviestVotes(memberCount int) int {
	var buffer [MaxMembers]int
	votes := buffer[:0]
	for _, member := range t.Members {
		votes = append(votes, member.Votes)
	}
	slices.Sort(votes)
	total := 0
	for _, memberVotes := range votes[max(len(votes)-memberCount, 0):] {
		total += memberVotes
	}
	return total
}

// GetEffectiveReadThreshold returns the votes that a read needs. Replaced processes cannot learn from each other
// that they are replaced, so no minority may be a read quorum, whatever ReadThreshold an earlier release has stored.
//
// The raise stops at W. The members that join during a move would otherwise enlarge the minority until a shard
// could write but not read, and a set with W votes needs no read quorum to serve: it can elect a leader.
func (t Table) GetEffectiveReadThreshold() int {
	minorityVotes := t.SumHeaviestVotes((len(t.Members) - 1) / 2)
	return max(t.ReadThreshold, min(minorityVotes+1, t.WriteThreshold))
}

// AddsOnlyNonVoters reports that t is previous, apart from its epoch, with further members that have no votes.
func (t Table) AddsOnlyNonVoters(previous Table) bool {
	count := len(previous.Members)
	return len(t.Members) > count && slices.Equal(t.Members[:count], previous.Members) && t.SumVotes() == previous.SumVotes() &&
		t.ReadThreshold == previous.ReadThreshold && t.WriteThreshold == previous.WriteThreshold
}

// HasSameQuorums reports that both tables have the same members, and that the same sets of those reach each threshold.
func (t Table) HasSameQuorums(other Table) bool {
	if !t.HasSameMembers(other) {
		return false
	}
	first, second := NewVoters(t), NewVoters(other)
	for set := range Set(1) << len(t.Members) {
		for _, kind := range []Kind{Read, Write} {
			if first.ReachesThreshold(kind, set) != second.ReachesThreshold(kind, set) {
				return false
			}
		}
	}
	return true
}

// HasSameMembers reports that both tables list the same nodes in the same order.
func (t Table) HasSameMembers(other Table) bool {
	return slices.EqualFunc(t.Members, other.Members, func(first, second Member) bool { return first.Node == second.Node })
}

// FindMember returns the index of node in Members, or -1.
func (t Table) FindMember(node NodeID) int {
	return slices.IndexFunc(t.Members, func(member Member) bool { return member.Node == node })
}

// GetVotes returns the votes of node, which are zero for a non-member.
func (t Table) GetVotes(node NodeID) int {
	if index := t.FindMember(node); index >= 0 {
		return t.Members[index].Votes
	}
	return 0
}

// Validate checks the conditions that safety depends on: every write quorum
// intersects every read quorum and every other write quorum.
func (t Table) Validate() error {
	if len(t.Members) == 0 || len(t.Members) > MaxMembers {
		return fmt.Errorf("vote table has %d members, expected 1 to %d", len(t.Members), MaxMembers)
	}
	for index, member := range t.Members {
		if member.Node == 0 || t.FindMember(member.Node) != index {
			return fmt.Errorf("vote table member %d has a zero or duplicate node ID", index)
		}
		if member.Votes < 0 || member.Votes > MaxVotes {
			return fmt.Errorf("vote table member %d has %d votes, expected 0 to %d", index, member.Votes, MaxVotes)
		}
	}
	total, read, write := t.SumVotes(), t.ReadThreshold, t.WriteThreshold
	switch {
	case read < 1 || write < 1 || read > total || write > total:
		return fmt.Errorf("thresholds R=%d and W=%d must be between 1 and the total votes T=%d", read, write, total)
	case read+write <= total:
		return fmt.Errorf("the sum R + W must exceed T: R=%d, W=%d, T=%d", read, write, total)
	case 2*write <= total:
		return fmt.Errorf("2W must exceed T: W=%d, T=%d", write, total)
	}
	return nil
}

// AppendTo appends the encoding of the table.
func (t Table) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, t.Epoch)
	dst = binary.AppendUvarint(dst, uint64(t.ReadThreshold))
	dst = binary.AppendUvarint(dst, uint64(t.WriteThreshold))
	dst = binary.AppendUvarint(dst, uint64(len(t.Members)))
	for _, member := range t.Members {
		dst = codec.AppendUint64(dst, uint64(member.Node))
		dst = binary.AppendUvarint(dst, uint64(member.Votes))
	}
	return dst
}

// ReadTable decodes a table, and fails reader unless it is valid or has no members.
func ReadTable(reader *codec.Reader) Table {
	table := Table{
		Epoch:          reader.Uvarint(),
		ReadThreshold:  reader.Count(MaxMembers * MaxVotes),
		WriteThreshold: reader.Count(MaxMembers * MaxVotes),
	}
	for range reader.Count(MaxMembers) {
		table.Members = append(table.Members, Member{Node: NodeID(reader.Uint64()), Votes: reader.Count(MaxVotes)})
	}
	if len(table.Members) > 0 && table.Validate() != nil {
		reader.Fail()
	}
	return table
}
