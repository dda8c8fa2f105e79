package payment

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/stateformat"
)

// ShardTransit is what one shard knows of the transfers in a snapshot. It stays encoded, because a
// cluster has a link for each pair of shards.
type ShardTransit struct {
	// Links is a run of Link.AppendTo, and Transfers one of Transfer.AppendTo, in the order of View.GetLinks and GetTransfers.
	Links, Transfers []byte
	// Implied describes the links that Links lacks.
	Implied ImpliedLinks
	// Proofs is a run of Link.AppendProofs for all of Links. It is empty in the snapshots of earlier releases.
	Proofs []byte
	// Suspensions has the command.Suspension of each of Transfers. It is empty up to commit 6a4e5e2.
	Suspensions []byte
}

// ProofBytes is the size of one answer in Link.AppendProofs.
const ProofBytes = 8

// AppendPart appends the next part of a shard's stream. Nodes of commit 6a4e5e2 repeat the
// proofs of all earlier parts in each one, so only the last proofs belong to part.Links.
func (t *ShardTransit) AppendPart(part ShardTransit) error {
	reader, proofBytes := codec.NewReader(part.Links), 0
	for reader.Len() > 0 && reader.Err() == nil {
		proofBytes += ProofBytes * len(ReadLink(&reader).answers)
	}
	if len(part.Proofs)+len(t.Proofs) == 0 {
		proofBytes = 0
	}
	if reader.Err() != nil || len(part.Proofs) < proofBytes {
		return fmt.Errorf("a part has %d bytes of links and %d bytes of proofs: %w", len(part.Links), len(part.Proofs), codec.ErrMalformed)
	}
	t.Implied = cmp.Or(t.Implied, part.Implied)
	t.Links, t.Transfers = append(t.Links, part.Links...), append(t.Transfers, part.Transfers...)
	t.Proofs, t.Suspensions = append(t.Proofs, part.Proofs[len(part.Proofs)-proofBytes:]...), append(t.Suspensions, part.Suspensions...)
	return nil
}

// JoinTransfers returns the record of each unsettled transfer in the views of all data shards,
// where shards[i] is shard i+1. Whether its money is still in transit is known only to its destination.
// Unless the two ends of every link agree, so that the views conserve money, it returns the records with an *UnmatchedLinksError.
func JoinTransfers(shards []ShardTransit) (records []stateformat.Record, err error) {
	cursors, unmatched := make([]linkCursor, len(shards)), unmatchedLinks{}
	var inDoubt []*Transfer
	for index := range shards {
		cursors[index] = linkCursor{reader: codec.NewReader(shards[index].Links), proofs: codec.NewReader(shards[index].Proofs), implied: shards[index].Implied}
	}
	for index := range shards {
		shard := quorum.ShardID(index + 1)
		var unsettled []*Transfer
		for reader := codec.NewReader(shards[index].Transfers); reader.Len() > 0; {
			if unsettled = append(unsettled, ReadTransfer(&reader)); reader.Err() != nil {
				return nil, fmt.Errorf("the transfers of shard %d: %w", shard, reader.Err())
			} else if last := len(unsettled) - 1; last < len(shards[index].Suspensions) {
				unsettled[last].Suspension = command.Suspension(shards[index].Suspensions[last])
			}
		}
		// An implied link has sent and received nothing, so only the peer's listed end can disagree with it.
		for reader := codec.NewReader(shards[index].Links); reader.Len() > 0; {
			link := ReadLink(&reader)
			if reader.Err() != nil || link.Peer == 0 || int(link.Peer) > len(shards) {
				return nil, fmt.Errorf("the links of shard %d: %w", shard, codec.ErrMalformed)
			}
			count := 0
			for count < len(unsettled) && unsettled[count].Destination == link.Peer {
				count++
			}
			peerEnd := cursors[link.Peer-1].seekLink(shard)
			peerEnd.enterEpoch(command.GetLinkEpoch(link.OutboxFloor))
			if link.InboxNext > peerEnd.OutboxNext { // checked at the destination, since the source may have no link yet
				unmatched.addMismatch(link.Peer, shard, LinkMismatch{CreditOnlyCount: link.countCreditsFrom(peerEnd.OutboxNext)})
			}
			if mismatch := link.compareOutbox(&peerEnd, unsettled[:count]); mismatch != (LinkMismatch{}) {
				unmatched.addMismatch(shard, link.Peer, mismatch)
			}
			for _, transfer := range unsettled[:count] {
				if peerEnd.hasRefusedSequence(transfer) {
					records = append(records, transfer.BuildRecord(false))
				} else if transfer.Sequence < peerEnd.InboxFloor { // a forgotten answer was almost always a credit, which a second delivery would duplicate
					records, inDoubt = append(records, BuildExpiredRecord(transfer.Identity, transfer.Fingerprint)), append(inDoubt, transfer)
				} else {
					records = append(records, transfer.BuildRecord(peerEnd.IsCredited(transfer.Sequence) && !peerEnd.hasOtherTransfer(transfer)))
				}
			}
			unsettled = unsettled[count:]
		}
		if len(unsettled) > 0 {
			return nil, fmt.Errorf("shard %d has a transfer to shard %d and no link: %w", shard, unsettled[0].Destination, codec.ErrMalformed)
		}
	}
	return records, unmatched.buildError(inDoubt)
}

// unmatchedLinks is indexed by source and destination.
type unmatchedLinks map[[2]quorum.ShardID]LinkMismatch

func (u unmatchedLinks) addMismatch(source, destination quorum.ShardID, mismatch LinkMismatch) {
	mismatch.AddMismatch(u[[2]quorum.ShardID{source, destination}])
	u[[2]quorum.ShardID{source, destination}] = mismatch
}

// buildError returns nil if u is empty.
func (u unmatchedLinks) buildError(inDoubt []*Transfer) error {
	if len(u) == 0 {
		return nil
	}
	failure := &UnmatchedLinksError{InDoubt: inDoubt}
	for _, ends := range slices.SortedFunc(maps.Keys(u), func(a, b [2]quorum.ShardID) int { return slices.Compare(a[:], b[:]) }) {
		failure.Links = append(failure.Links, UnmatchedLink{ends[0], ends[1], u[ends]})
	}
	return failure
}

// enterEpoch does to the inbox what the first credit of a later epoch would.
func (l *Link) enterEpoch(epoch command.LinkEpoch) {
	if first := epoch.GetFirstSequence(); l.InboxFloor < first {
		l.InboxFloor, l.InboxNext, l.answers = first, first, nil
	}
}

// hasRefusedSequence reports that the inbox has told the source that sent is undelivered, and cannot have credited it since.
// In a later epoch it may have: the source has then lost the reset that delivered it.
func (l *Link) hasRefusedSequence(sent *Transfer) bool {
	return sent.Suspension == command.SuspensionUndelivered && command.GetLinkEpoch(l.InboxFloor) == command.GetLinkEpoch(sent.Sequence)
}

// hasOtherTransfer reports that the answer to the sequence of sent, which must be at least InboxFloor, has another proof.
func (l *Link) hasOtherTransfer(sent *Transfer) bool {
	if sent.Sequence >= l.InboxNext {
		return false
	}
	proof := l.answers[sent.Sequence-l.InboxFloor].getProof()
	return proof != 0 && uint64(proof) != sent.ComputeProof()
}

// linkCursor finds the links of one shard in a single pass.
type linkCursor struct {
	reader, proofs codec.Reader
	current        Link
	implied        ImpliedLinks
}

// seekLink returns the link with peer, even if it is not listed. peer must rise from call to call.
func (c *linkCursor) seekLink(peer quorum.ShardID) Link {
	for c.current.Peer < peer && c.reader.Len() > 0 {
		c.current = ReadLink(&c.reader)
		readProofs(&c.proofs, c.current.answers) // an exhausted reader gives 0
	}
	if c.current.Peer != peer {
		return c.implied.buildLink(peer)
	}
	return c.current
}
