package payment

// The encodings of links and transfers. What protocol version 3 added has sections of its own, each after the one that it extends:
//
//	stamp:           the stamp of new transfers
//	link state:      the flags, stamps and proofs of the links with one shard
//	transfer state:  the stamps and suspensions of a run of transfers

import (
	"encoding/binary"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/stateformat"
)

const (
	maxPeerShard = 1 << 16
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
	outboxFlags
	inboxHistory
}

// IsCredited reports whether the shard has credited the transfer from Peer with sequence, which must be at least InboxFloor.
func (l *Link) IsCredited(sequence uint64) bool {
	return sequence < l.InboxNext && l.answers[sequence-l.InboxFloor].getReason() == command.ReasonNone
}

// AppendTo appends the encoding of l, without its proofs.
func (l *Link) AppendTo(dst []byte) []byte {
	for _, field := range [...]uint64{uint64(l.Peer), l.OutboxFloor, l.OutboxNext - l.OutboxFloor, l.InboxFloor, uint64(len(l.answers))} {
		dst = binary.AppendUvarint(dst, field)
	}
	for _, answer := range l.answers {
		dst = append(dst, byte(answer))
	}
	return dst
}

// ReadLink reads what Link.AppendTo wrote.
func ReadLink(reader *codec.Reader) Link {
	link := Link{Peer: quorum.ShardID(reader.Count(maxPeerShard)), OutboxFloor: uint64(reader.Count(math.MaxInt64))}
	link.OutboxNext, link.InboxFloor = link.OutboxFloor+uint64(reader.Count(maxOutboxTransfers)), reader.Uvarint()
	for _, answer := range reader.Bytes() {
		link.answers = append(link.answers, creditAnswer(answer))
	}
	link.InboxNext = link.InboxFloor + uint64(len(link.answers))
	return link
}

// AppendProofs appends the proof of each answer of l.
func (l *Link) AppendProofs(dst []byte) []byte {
	for _, answer := range l.answers {
		dst = codec.AppendUint64(dst, uint64(answer.getProof()))
	}
	return dst
}

// readProofs adds what Link.AppendProofs wrote to answers.
func readProofs(reader *codec.Reader, answers []creditAnswer) {
	for index := range answers {
		answers[index] |= creditAnswer(reader.Uint64()).getProof()
	}
}

// AppendTo appends the encoding of t, without its stamp and its suspension.
func (t *Transfer) AppendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(t.appendTo(dst), uint64(t.Destination)), t.Sequence)
}

// ReadTransfer reads what Transfer.AppendTo wrote.
func ReadTransfer(reader *codec.Reader) *Transfer {
	return &Transfer{debit: readDebit(reader), Destination: quorum.ShardID(reader.Count(maxPeerShard)), Sequence: reader.Uvarint()}
}

// transitView is the part of a View that transitState has.
type transitView struct {
	stampMs   int64
	implied   ImpliedLinks
	links     []Link
	transfers []*Transfer
}

func (t *transitState) buildView() transitView {
	view := transitView{stampMs: t.stampMs, implied: t.implied}
	for _, peer := range t.listPeers() {
		sent := t.getOutbox(peer)
		link := Link{Peer: peer, OutboxFloor: sent.floor, OutboxNext: sent.getNext(), outboxFlags: sent.outboxFlags}
		for _, unsettled := range sent.transfers {
			if unsettled != nil {
				view.transfers = append(view.transfers, unsettled.share())
			}
		}
		if received := t.inboxes.FindEnd(peer); received != nil {
			link.InboxFloor, link.InboxNext = received.floor, received.floor+uint64(len(received.answers))
			link.answers, link.inboxHistory = slices.Clone(received.answers), received.inboxHistory
		}
		if !t.implied.isImplied(peer, &sent) || link.InboxNext > 0 || link.isMissingCredits {
			view.links = append(view.links, link)
		}
	}
	return view
}

// GetLinks returns the links that GetImpliedLinks does not describe, ordered by Peer. It must not be modified.
func (s *View) GetLinks() []Link { return s.links }

// GetImpliedLinks describes the links that GetLinks lacks.
func (s *View) GetImpliedLinks() ImpliedLinks { return s.implied }

// IterateAllLinks yields the links that have ever carried a transfer or been reset, ordered by Peer. It serves
// the readers that do not know ImpliedLinks.
func (s *View) IterateAllLinks(yield func(Link) bool) {
	listed := s.links
	for peer := quorum.ShardID(0); peer <= s.implied.ShardCount || len(listed) > 0; peer++ {
		if peer > s.implied.ShardCount {
			peer = listed[0].Peer
		}
		link := s.implied.buildLink(peer)
		if len(listed) > 0 && listed[0].Peer == peer {
			link = listed[0]
			listed = listed[1:]
		}
		isUsed := link.OutboxNext > 0 || link.InboxNext > 0 || link.isMissingCredits
		if isUsed && !yield(link) {
			return
		}
	}
}

// GetTransfers returns the unsettled transfers. Their destinations may have credited them. It must not be modified.
func (s *View) GetTransfers() []*Transfer { return s.transfers }

// YieldTransit yields the sections of the links and the transfers.
func (s *View) YieldTransit(yield stateformat.YieldSection) bool {
	links := s.IterateAllLinks
	if s.version >= protocol.Version6 && s.implied.ShardCount > 0 {
		links = slices.Values(s.links)
		if !yield(stateformat.ImpliedLinksSection, binary.AppendUvarint(binary.AppendUvarint(nil, s.implied.Floor), uint64(s.implied.ShardCount))) {
			return false
		}
	}
	var encoded []byte
	for link := range links {
		encoded = link.AppendTo(encoded[:0])
		hasState := link.outboxFlags != outboxFlags{} || link.inboxHistory != inboxHistory{}
		if !yield(stateformat.LinkSection, encoded) || hasState && !yield(stateformat.LinkStateSection, link.encodeState()) {
			return false
		}
	}
	if !stateformat.YieldRuns(stateformat.TransferSection, s.transfers, (*Transfer).AppendTo, yield) {
		return false
	}
	// A Stamp precedes the first Suspend.
	return s.stampMs == 0 || yield(stateformat.StampSection, binary.AppendVarint(nil, s.stampMs)) && stateformat.YieldRuns(stateformat.TransferStateSection, s.transfers, (*Transfer).appendState, yield)
}

func (l *Link) encodeState() []byte {
	encoded := binary.AppendUvarint(nil, uint64(l.Peer))
	for _, flag := range [...]bool{l.isStalled, l.isStopped, l.isMissingCredits} {
		encoded = codec.AppendBool(encoded, flag)
	}
	return l.AppendProofs(binary.AppendVarint(binary.AppendVarint(encoded, l.maxStampMs), l.floorStampMs))
}

func (t *Transfer) appendState(dst []byte) []byte {
	return binary.AppendVarint(command.AppendSuspension(dst, t.getDelivery(), t.Suspension), t.stampMs)
}

func (s *State) loadTransitSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch t := &s.transit; tag {
	case stateformat.ImpliedLinksSection:
		t.implied = ImpliedLinks{Floor: uint64(fields.Count(math.MaxInt64)), ShardCount: quorum.ShardID(fields.Count(maxPeerShard))}
		if t.implied.Floor == 0 || t.implied.Floor != command.GetLinkEpoch(t.implied.Floor).GetFirstSequence() {
			fields.Fail()
		}
	case stateformat.LinkSection:
		link := ReadLink(fields)
		*t.findOrAddOutbox(link.Peer) = outbox{floor: link.OutboxFloor, transfers: make([]*Transfer, link.OutboxNext-link.OutboxFloor)}
		if link.InboxFloor > 0 || len(link.answers) > 0 {
			*t.inboxes.FindOrAddEnd(link.Peer, inbox{}) = inbox{floor: link.InboxFloor, answers: link.answers}
		}
	case stateformat.LinkStateSection:
		peer := quorum.ShardID(fields.Count(maxPeerShard))
		t.setStalled(peer, fields.Bool())
		if fields.Bool() {
			t.stopLink(peer)
		}
		received := t.inboxes.FindOrAddEnd(peer, inbox{})
		received.isMissingCredits, received.maxStampMs, received.floorStampMs = fields.Bool(), fields.Varint(), fields.Varint()
		readProofs(fields, received.answers)
	case stateformat.TransferSection:
		for fields.Len() > 0 {
			loaded := ReadTransfer(fields)
			floor, next := s.GetOutbox(loaded.Destination)
			if loaded.Sequence < floor || loaded.Sequence >= next || s.FindTransfer(loaded.Destination, loaded.Sequence) != nil || t.findByIdentity(loaded.Identity) != nil {
				fields.Fail()
			} else {
				t.insertTransfer(loaded)
			}
		}
	case stateformat.StampSection:
		t.stampMs = fields.Varint()
	case stateformat.TransferStateSection:
		for fields.Len() > 0 {
			delivery, suspension := command.ReadSuspension(fields)
			if loaded := s.FindTransfer(delivery.Peer, delivery.Sequence); loaded == nil {
				fields.Fail()
			} else {
				loaded.Suspension, loaded.stampMs = suspension, fields.Varint()
			}
		}
	default:
		return false
	}
	return true
}

// GetWriteOffs returns the written-off transfers that no operator has acknowledged. The caller must not modify them.
func (s *View) GetWriteOffs() []command.ReportedTransfer { return s.writtenOff }
