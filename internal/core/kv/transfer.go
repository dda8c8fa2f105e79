package kv

// A transfer is three entries, each of which changes at most one key:
//
//	source:       Transfer debits the key, and gives the amount the next sequence of the link to the destination's shard.
//	destination:  Credit adds the amount or refuses it, and remembers which. A repeat gets the same answer.
//	source:       Settle, or Refund after a refusal, records the outcome and frees the sequence.
//
// Invariants, for each link:
//   - The outbox has every transfer from its floor on that is not settled.
//   - The inbox has the answer to every Credit from its floor on, and applies none below it.
//   - The inbox's floor is at most the outbox's, since a Credit carries a committed floor.
//
// So a Credit may be lost, repeated, reordered or delayed without bound.

import (
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxShardTransfers bounds the memory of the unsettled transfers of one source shard, over all its links.
const maxShardTransfers = 64 << 10

// Transfer is an amount in transit. It is immutable.
type Transfer struct {
	debit
	Destination quorum.ShardID
	Sequence    uint64
}

// BuildCredit returns the delivery of t from the shard source, whose link to the destination has floor.
func (t *Transfer) BuildCredit(source quorum.ShardID, floor uint64) command.Command {
	return command.Command{Kind: command.Credit, Key: t.To, Amount: t.Amount, Delivery: command.Delivery{Peer: source, Sequence: t.Sequence, Floor: floor}}
}

// FillResult sets result to the outcome of t once its destination has credited it.
func (t *Transfer) FillResult(result *command.Result) { t.getOutcome().fillResult(result) }

// outbox is the source's end of a link. transfers[i] has sequence floor+i, and is nil if it is settled.
type outbox struct {
	floor     uint64
	transfers []*Transfer
}

// inbox is the destination's end of a link. answers[i] is that to sequence floor+i.
type inbox struct {
	floor   uint64
	answers []creditAnswer
}

// creditAnswer is 0 if no Credit has arrived, and otherwise one more than its command.Reason.
type creditAnswer = byte

const credited = creditAnswer(command.ReasonNone) + 1

type transitState struct {
	// outboxes and inboxes are indexed by the shard at the other end.
	outboxes   []outbox
	inboxes    []inbox
	byIdentity map[identity]*Transfer
	totals     debitTotals
	// reported is the transfer of the last pending result.
	reported *Transfer
}

// getLinkEnd returns the element of peer, and extends ends if it has none.
func getLinkEnd[End outbox | inbox](ends *[]End, peer quorum.ShardID) *End {
	if missing := int(peer) + 1 - len(*ends); missing > 0 {
		*ends = append(*ends, make([]End, missing)...)
	}
	return &(*ends)[peer]
}

// addTransfer gives source the next sequence of the link to destination.
func (t *transitState) addTransfer(source debit, destination quorum.ShardID) *Transfer {
	link := getLinkEnd(&t.outboxes, destination)
	added := &Transfer{debit: source, Destination: destination, Sequence: link.floor + uint64(len(link.transfers))}
	link.transfers = append(link.transfers, added)
	t.indexTransfer(added)
	return added
}

func (t *transitState) indexTransfer(added *Transfer) {
	if t.byIdentity == nil {
		t.byIdentity = map[identity]*Transfer{}
	}
	t.byIdentity[added.identity] = added
	t.totals.addDebit(&added.debit, 1)
}

// CountTransfers returns the number of unsettled transfers.
func (s *Store) CountTransfers() int { return int(s.transit.totals.count) }

// CountOutboxes returns one more than the highest destination shard so far.
func (s *Store) CountOutboxes() int { return len(s.transit.outboxes) }

// GetOutbox returns the floor of the link to destination, and the sequence that its next transfer will have.
func (s *Store) GetOutbox(destination quorum.ShardID) (floor, next uint64) {
	if int(destination) >= len(s.transit.outboxes) {
		return 0, 0
	}
	link := &s.transit.outboxes[destination]
	return link.floor, link.floor + uint64(len(link.transfers))
}

// FindTransfer returns the transfer with sequence on the link to destination, or nil unless it is unsettled.
func (s *Store) FindTransfer(destination quorum.ShardID, sequence uint64) *Transfer {
	if floor, next := s.GetOutbox(destination); sequence >= floor && sequence < next {
		return s.transit.outboxes[destination].transfers[sequence-floor]
	}
	return nil
}

// GetPendingTransfer returns the transfer for which the last Apply gave command.RefusalTransferPending.
func (s *Store) GetPendingTransfer() *Transfer { return s.transit.reported }

func (s *Store) reportPending(pending *Transfer, result *command.Result) {
	*result = command.Result{Status: command.StatusUnknown, Refusal: command.RefusalTransferPending}
	s.transit.reported = pending
}

// admitTransfer reports whether the link to destination has capacity. A refusal is not an outcome, so a resend may succeed.
func (s *Store) admitTransfer(destination quorum.ShardID, result *command.Result) bool {
	if floor, next := s.GetOutbox(destination); next-floor < command.MaxLinkTransfers && s.transit.totals.count < maxShardTransfers {
		return true
	}
	setError(result, command.StatusExhausted, "too many transfers from the shard of `from` are in transit")
	result.Refusal = command.RefusalTransitLimit
	return false
}

func findDestination(key []byte, request *command.Command) quorum.ShardID {
	return command.FindDataShard(command.HashKey(key), int(request.ShardCount))
}

func (s *Store) applyTransfer(request *command.Command, digest requestDigest, version uint64, result *command.Result) {
	location := s.keys.findKey(digest.keyHash, request.Key)
	balance, reason := balanceChange{-request.Amount, request.MinBalance, command.NoMaxBalance, false}.evaluate(location.record)
	if reason != command.ReasonNone {
		rejection := firstOutcome{digest.fingerprint, reason, location.getVersion(), balance}
		s.recordOutcome(&digest, rejection, nil)
		rejection.fillResult(result)
		return
	}
	destination := findDestination(request.Destination, request)
	if request.HoldTimeoutMs == 0 && !s.admitTransfer(destination, result) {
		return
	}
	s.putBalance(&location, request.Key, balance, version)
	debited := debit{requestDigest: digest, Amount: request.Amount, version: version, balance: balance}
	debited.setKeys(request.Key, request.Destination)
	if request.HoldTimeoutMs > 0 {
		s.openHold(debited, request.HoldTimeoutMs, result)
	} else {
		s.reportPending(s.transit.addTransfer(debited, destination), result)
	}
}

var destinationReasons = [...]command.Reason{
	command.ReasonNotFound:   command.ReasonDestinationNotFound,
	command.ReasonOverflow:   command.ReasonDestinationOverflow,
	command.ReasonNotANumber: command.ReasonDestinationNotANumber,
}

func (s *Store) applyCredit(request *command.Command, keyHash, version uint64, result *command.Result) {
	link, delivery := getLinkEnd(&s.transit.inboxes, request.Delivery.Peer), request.Delivery
	if delivery.Sequence < link.floor {
		setError(result, command.StatusExpired, "the source has already settled this transfer")
		return
	}
	if delivery.Floor > link.floor {
		link.answers = slices.Delete(link.answers, 0, int(min(delivery.Floor-link.floor, uint64(len(link.answers)))))
		link.floor = delivery.Floor
	}
	offset := int(delivery.Sequence - link.floor) // Decode keeps it below command.MaxLinkTransfers
	if missing := offset + 1 - len(link.answers); missing > 0 {
		link.answers = append(link.answers, make([]creditAnswer, missing)...)
	}
	if link.answers[offset] == 0 {
		location := s.keys.findKey(keyHash, request.Key)
		balance, reason := buildCredit(request.Amount, false).evaluate(location.record)
		if reason == command.ReasonNone {
			s.putBalance(&location, request.Key, balance, version)
		}
		link.answers[offset] = creditAnswer(destinationReasons[reason]) + 1
	}
	firstOutcome{reason: command.Reason(link.answers[offset] - 1), version: s.captures.number}.fillResult(result)
}

func (s *Store) applySettle(settlements []byte) {
	for reader := codec.NewReader(settlements); reader.Len() > 0; {
		delivery := command.ReadSettlement(&reader)
		if settled := s.FindTransfer(delivery.Peer, delivery.Sequence); settled != nil && reader.Err() == nil {
			s.finishTransfer(settled, settled.getOutcome(), delivery.IsUnanswered)
		}
	}
	// A second pass moves each outbox once, not once for each transfer.
	for reader := codec.NewReader(settlements); reader.Len() > 0; {
		s.raiseFloor(command.ReadSettlement(&reader).Peer)
	}
}

// applyRefund answers with the outcome of the transfer.
func (s *Store) applyRefund(request *command.Command, keyHash, version uint64, result *command.Result) {
	refused := s.FindTransfer(request.Delivery.Peer, request.Delivery.Sequence)
	if refused == nil || refused.keyHash != keyHash {
		setError(result, command.StatusUnknown, "another leader has settled the transfer")
		return
	}
	first := firstOutcome{fingerprint: refused.fingerprint, reason: request.Delivery.Reason}
	first.version, first.balance = s.returnAmount(&refused.debit, refused.Amount, version, 0)
	s.finishTransfer(refused, first, request.Delivery.IsUnanswered)
	s.raiseFloor(refused.Destination)
	first.fillResult(result)
}

func (s *Store) finishTransfer(finished *Transfer, first firstOutcome, isUnanswered bool) {
	link := &s.transit.outboxes[finished.Destination]
	link.transfers[finished.Sequence-link.floor] = nil
	delete(s.transit.byIdentity, finished.identity)
	s.transit.totals.addDebit(&finished.debit, -1)
	s.recordOutcome(&finished.requestDigest, first, nil)
	if finished.requestMs != retained && (isUnanswered || finished.requestMs < s.horizonMs) {
		s.idempotency.addOutcome(finished.identity, first)
	}
}

func (s *Store) raiseFloor(destination quorum.ShardID) {
	floor, next := s.GetOutbox(destination)
	count := 0
	for floor+uint64(count) < next && s.transit.outboxes[destination].transfers[count] == nil {
		count++
	}
	if count > 0 {
		link := &s.transit.outboxes[destination]
		link.floor, link.transfers = floor+uint64(count), slices.Delete(link.transfers, 0, count)
		if len(link.transfers) == 0 && cap(link.transfers) > maxIdleOutboxCapacity {
			link.transfers = nil
		}
	}
}

// maxIdleOutboxCapacity keeps a past burst from costing memory on thousands of links.
const maxIdleOutboxCapacity = 64
