package payment

import (
	"fmt"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// LinkMismatch counts the transfers on which the copies of their two shards disagree. The counts include
// transfers whose refusal is no longer recorded, and the amount of a settled transfer is not recorded at all.
type LinkMismatch struct {
	// CreditOnlyCount transfers have no debit in the copy of the source, which creates money.
	CreditOnlyCount int `json:"credit_only"`
	// DebitOnlyCount transfers are settled and have no credit in the copy of the destination, which loses money.
	DebitOnlyCount int `json:"debit_only"`
	// InDoubtCount transfers are unsettled, and the destination has forgotten its answer. They are taken as credited.
	InDoubtCount int `json:"in_doubt"`
}

// AddMismatch adds the counts of other to m.
func (m *LinkMismatch) AddMismatch(other LinkMismatch) {
	m.CreditOnlyCount += other.CreditOnlyCount
	m.DebitOnlyCount += other.DebitOnlyCount
	m.InDoubtCount += other.InDoubtCount
}

// DescribeCounts returns the counts in words.
func (m LinkMismatch) DescribeCounts() string {
	return fmt.Sprintf("%d credits lack their debit, %d debits lack their credit, and %d transfers in doubt are taken as credited", m.CreditOnlyCount, m.DebitOnlyCount, m.InDoubtCount)
}

// UnmatchedLink is one direction of a link whose two ends disagree.
type UnmatchedLink struct {
	Source      quorum.ShardID `json:"source"`
	Destination quorum.ShardID `json:"destination"`
	LinkMismatch
}

// UnmatchedLinksError reports that the copies of the shards do not conserve money.
type UnmatchedLinksError struct {
	// Links is not empty, and is ordered by source and destination.
	Links []UnmatchedLink
	// InDoubt lists the transfers of every LinkMismatch.InDoubtCount.
	InDoubt []*Transfer
}

func (e *UnmatchedLinksError) Error() string {
	first := e.Links[0]
	return fmt.Sprintf("the two ends of %d links disagree; from shard %d to shard %d, %s", len(e.Links), first.Source, first.Destination, first.DescribeCounts())
}

// countCreditsFrom counts the credits of l's inbox from sequence first on, within the inbox's epoch.
func (l *Link) countCreditsFrom(first uint64) (count int) {
	first = max(first, command.GetLinkEpoch(l.InboxFloor).GetFirstSequence())
	for sequence := max(first, l.InboxFloor); sequence < l.InboxNext; sequence++ {
		if l.IsCredited(sequence) {
			count++
		}
	}
	return count + int(l.InboxFloor-min(first, l.InboxFloor))
}

// compareOutbox compares the transfers that a shard has sent on l with its peer's inbox. unsettled are those still open, by sequence.
func (l *Link) compareOutbox(peerEnd *Link, unsettled []*Transfer) (mismatch LinkMismatch) {
	// This starts as all sequences that the peer has not forgotten, and loses the answered and the unsettled ones.
	mismatch.DebitOnlyCount = int(l.OutboxNext - min(peerEnd.InboxFloor, l.OutboxNext))
	for sequence := peerEnd.InboxFloor; sequence < min(peerEnd.InboxNext, l.OutboxNext); sequence++ {
		if peerEnd.hasAnswer(sequence) {
			mismatch.DebitOnlyCount--
		}
	}
	for _, sent := range unsettled {
		switch {
		case sent.Sequence < peerEnd.InboxFloor && peerEnd.hasRefusedSequence(sent):
			mismatch.CreditOnlyCount++
		case sent.Sequence < peerEnd.InboxFloor:
			mismatch.InDoubtCount++
		case !peerEnd.hasAnswer(sent.Sequence):
			mismatch.DebitOnlyCount--
		case peerEnd.hasOtherTransfer(sent):
			mismatch.CreditOnlyCount++
		}
	}
	return mismatch
}

// hasAnswer reports whether the Credit with sequence, which must be at least InboxFloor, has arrived.
func (l *Link) hasAnswer(sequence uint64) bool {
	return sequence < l.InboxNext && l.answers[sequence-l.InboxFloor] != 0
}
