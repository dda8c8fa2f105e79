package kv

// The sections of idempotency keys, holds and transfers, in this order:
//
//	clock:        the shard's clock, the generations and the segment count of the idempotency table
//	idempotency:  one segment, as in memory
//	link:         both ends of the links with one shard
//	transfer:     a run of unsettled transfers
//	hold:         a run of holds, ordered by identity

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	maxSectionDebits = 256
	maxPeerShard     = 1 << 16
	// maxOutboxTransfers exceeds command.MaxLinkTransfers, because a restore can merge links.
	maxOutboxTransfers = 1 << 26
)

// Link is the state of the links between a shard and Peer, in both directions.
type Link struct {
	Peer quorum.ShardID
	// Every transfer to Peer below OutboxFloor is settled, and OutboxNext is the sequence of the next one.
	OutboxFloor, OutboxNext uint64
	// Peer has settled every transfer below InboxFloor. No Credit at InboxNext or above has arrived.
	InboxFloor, InboxNext uint64
	answers               []creditAnswer
}

// IsCredited reports whether the shard has credited the transfer from Peer with sequence, which must be at least InboxFloor.
func (l *Link) IsCredited(sequence uint64) bool {
	return sequence < l.InboxNext && l.answers[sequence-l.InboxFloor] == credited
}

// AppendTo appends the encoding of l.
func (l *Link) AppendTo(dst []byte) []byte {
	for _, field := range [...]uint64{uint64(l.Peer), l.OutboxFloor, l.OutboxNext - l.OutboxFloor, l.InboxFloor} {
		dst = binary.AppendUvarint(dst, field)
	}
	return codec.AppendBytes(dst, l.answers)
}

// ReadLink reads what Link.AppendTo wrote. The result aliases the reader's data.
func ReadLink(reader *codec.Reader) Link {
	link := Link{Peer: quorum.ShardID(reader.Count(maxPeerShard)), OutboxFloor: uint64(reader.Count(math.MaxInt64))}
	link.OutboxNext, link.InboxFloor = link.OutboxFloor+uint64(reader.Count(maxOutboxTransfers)), reader.Uvarint()
	link.answers = reader.Bytes()
	link.InboxNext = link.InboxFloor + uint64(len(link.answers))
	return link
}

// AppendTo appends the encoding of t.
func (t *Transfer) AppendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(t.appendTo(dst), uint64(t.Destination)), t.Sequence)
}

// ReadTransfer reads what Transfer.AppendTo wrote.
func ReadTransfer(reader *codec.Reader) *Transfer {
	return &Transfer{debit: readDebit(reader), Destination: quorum.ShardID(reader.Count(maxPeerShard)), Sequence: reader.Uvarint()}
}

type paymentsView struct {
	clockMs     int64
	generations generations
	segments    [][]byte
	links       []Link
	transfers   []*Transfer
	holds       []*hold
}

func (s *Store) capturePayments() paymentsView {
	view := paymentsView{clockMs: s.clockMs, generations: s.idempotency.generations, holds: slices.Clone(s.holds.byDeadline)}
	view.generations.seals = slices.Clone(view.generations.seals)
	view.segments = make([][]byte, len(s.idempotency.segments))
	for index := range view.segments {
		view.segments[index] = s.idempotency.segments[index].data
	}
	for peer := range max(len(s.transit.outboxes), len(s.transit.inboxes)) {
		link := Link{Peer: quorum.ShardID(peer)}
		link.OutboxFloor, link.OutboxNext = s.GetOutbox(link.Peer)
		for sequence := link.OutboxFloor; sequence < link.OutboxNext; sequence++ {
			if unsettled := s.FindTransfer(link.Peer, sequence); unsettled != nil {
				view.transfers = append(view.transfers, unsettled)
			}
		}
		if peer < len(s.transit.inboxes) {
			received := &s.transit.inboxes[peer]
			link.InboxFloor, link.InboxNext, link.answers = received.floor, received.floor+uint64(len(received.answers)), slices.Clone(received.answers)
		}
		if link.OutboxNext > 0 || link.InboxNext > 0 {
			view.links = append(view.links, link)
		}
	}
	return view
}

// GetLinks returns the links that have ever carried a transfer, ordered by Peer. It must not be modified.
func (s *Snapshot) GetLinks() []Link { return s.payments.links }

// GetTransfers returns the unsettled transfers. Their destinations may have credited them. It must not be modified.
func (s *Snapshot) GetTransfers() []*Transfer { return s.payments.transfers }

func (v *paymentsView) iterateSections(yield func(tag sectionTag, payload []byte) bool) {
	if (v.clockMs != 0 || len(v.segments) > 0 || v.generations.horizonMs != 0 || len(v.generations.seals) > 0) && !yield(clockSection, v.encodeClock()) {
		return
	}
	for _, data := range v.segments {
		if !yield(idempotencySection, data) {
			return
		}
	}
	for index := range v.links {
		if !yield(linkSection, v.links[index].AppendTo(nil)) {
			return
		}
	}
	holds := slices.SortedFunc(slices.Values(v.holds), func(a, b *hold) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.keyHash, b.keyHash), cmp.Compare(a.check, b.check))
	})
	_ = yieldDebits(transferSection, v.transfers, (*Transfer).AppendTo, yield) && yieldDebits(holdSection, holds, (*hold).appendTo, yield)
}

func yieldDebits[Debit *Transfer | *hold](tag sectionTag, debits []Debit, appendTo func(Debit, []byte) []byte, yield func(sectionTag, []byte) bool) bool {
	var payload []byte
	for run := range slices.Chunk(debits, maxSectionDebits) {
		payload = payload[:0]
		for _, current := range run {
			payload = appendTo(current, payload)
		}
		if !yield(tag, payload) {
			return false
		}
	}
	return true
}

func (v *paymentsView) encodeClock() []byte {
	g := &v.generations
	encoded := codec.AppendBool(codec.AppendBool(nil, g.hasUnsealed), g.needsSweep)
	for _, field := range [...]int64{v.clockMs, g.horizonMs, int64(g.current), int64(g.sweepCursor), int64(len(v.segments))} {
		encoded = binary.AppendUvarint(encoded, uint64(field))
	}
	for _, seal := range g.seals {
		encoded = binary.AppendVarint(binary.AppendVarint(encoded, seal.clockMs), seal.unixMs)
	}
	return encoded
}

func (s *Store) loadClock(fields *codec.Reader) {
	table := &s.idempotency
	table.hasUnsealed, table.needsSweep = fields.Bool(), fields.Bool()
	s.clockMs, table.horizonMs = int64(fields.Count(math.MaxInt64)), int64(fields.Count(math.MaxInt64))
	table.current, table.sweepCursor = uint16(fields.Count(math.MaxUint16)), fields.Count(math.MaxInt32)
	table.loadingCount = fields.Count(math.MaxInt32)
	for fields.Len() > 0 {
		table.seals = append(table.seals, generationSeal{fields.Varint(), fields.Varint()})
	}
}

func (s *Store) loadPaymentSection(tag sectionTag, fields *codec.Reader) {
	switch tag {
	case clockSection:
		s.loadClock(fields)
	case idempotencySection:
		if !s.idempotency.loadSegment(fields.Take(fields.Len())) {
			fields.Fail()
		}
	case linkSection:
		link := ReadLink(fields)
		*getLinkEnd(&s.transit.outboxes, link.Peer) = outbox{floor: link.OutboxFloor, transfers: make([]*Transfer, link.OutboxNext-link.OutboxFloor)}
		*getLinkEnd(&s.transit.inboxes, link.Peer) = inbox{floor: link.InboxFloor, answers: slices.Clone(link.answers)}
	case transferSection:
		for fields.Len() > 0 {
			loaded := ReadTransfer(fields)
			if floor, next := s.GetOutbox(loaded.Destination); loaded.Sequence < floor || loaded.Sequence >= next {
				fields.Fail()
			} else {
				s.transit.outboxes[loaded.Destination].transfers[loaded.Sequence-floor] = loaded
				s.transit.indexTransfer(loaded)
			}
		}
	case holdSection:
		for fields.Len() > 0 {
			s.holds.addHold(readHold(fields))
		}
	default:
		fields.Fail()
	}
}

// loadSegment appends a segment, and reports whether it is expected and addresses all its records.
func (t *idempotencyTable) loadSegment(data []byte) bool {
	index, validBytes := len(t.segments), 0
	if index >= t.loadingCount {
		return false
	}
	for current := range iterateRetained(data) {
		if findSegmentIndex(current.getHash(), t.loadingCount) == index {
			validBytes += len(current)
		}
	}
	t.segments = append(t.segments, retainedSegment{})
	t.replaceSegment(index, reallocateBytes(data, len(data)))
	if len(t.segments) == t.loadingCount {
		t.segments = slices.Clone(t.segments) // drops the capacity that append added
	}
	return validBytes == len(data)
}

func (s *Store) checkLoadedPayments() error {
	switch table := &s.idempotency; {
	case len(table.segments) != table.loadingCount || table.sweepCursor > len(table.segments):
		return fmt.Errorf("%w: the idempotency table has %d segments, expected %d", ErrCorrupt, len(table.segments), table.loadingCount)
	case len(s.holds.byIdentity) != len(s.holds.byDeadline) || len(s.transit.byIdentity) != s.CountTransfers():
		return fmt.Errorf("%w: two holds or transfers have one identity", ErrCorrupt)
	}
	return nil
}
