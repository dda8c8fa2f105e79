package payment

// A transfer is three entries, each of which changes at most one key:
//
//	source:       Transfer debits the key, and gives the amount the next sequence of the link to the destination's shard.
//	destination:  Credit adds the amount or refuses it, and remembers which. A repeat gets the same answer.
//	source:       Settle, or Refund after a refusal, records the outcome and frees the sequence.
//
// A reservation may be aborted, so the answer command.ReasonReserved is final only for its sequence. Its Refund returns
// nothing, and moves the transfer to the link's next sequence, so that the floor can pass it.
//
// Invariants, for each link:
//   - The outbox has every transfer from its floor on that is not settled.
//   - The inbox has the answer to every Credit from its floor on, and applies none below it.
//   - The inbox's floor is at most the outbox's, since a Credit carries a committed floor.
//
// So a Credit may be lost, repeated, reordered or delayed without bound. link_recovery.go covers the loss of committed entries.

import (
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/hashindex"
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/linktable"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// maxShardTransfers bounds the memory of the unsettled transfers of one source shard, over all its links.
	maxShardTransfers = 64 << 10
	// reservedLinkTransfers are open to each link even above that, so that stalled links block no other.
	reservedLinkTransfers = 256
	// settlementBatchSize is the number of settlements whose cache misses overlap.
	settlementBatchSize = 32
)

// Transfer is an amount in transit. It is immutable once it is shared.
type Transfer struct {
	debit
	Destination quorum.ShardID
	Sequence    uint64
	// stampMs is that of the shard at the debit.
	stampMs int64
	// Suspension is set once the destination has answered that the link's ends disagree.
	Suspension command.Suspension
	// See transfer_pool.go. keyBuffer is nil, or has the slices of debit.
	isShared, isBorrowed, isSettled bool
	keyBuffer                       []byte
}

// GetStampMs returns the stamp that the credits of t carry.
func (t *Transfer) GetStampMs() int64 { return t.stampMs }

func (t *Transfer) getDelivery() command.Delivery {
	return command.Delivery{Peer: t.Destination, Sequence: t.Sequence}
}

// BuildCredit returns the delivery of t from the shard source, whose link to the destination has floor.
func (t *Transfer) BuildCredit(source quorum.ShardID, floor uint64) command.Command {
	delivery := command.Delivery{Peer: source, Sequence: t.Sequence, Floor: floor}
	if t.stampMs != 0 {
		delivery.StampMs, delivery.IdentityHash = t.stampMs, t.Hash
	}
	credit := command.Command{Kind: command.Credit, Key: t.To, Credit: command.CreditArguments{Amount: t.Amount, Delivery: delivery}}
	if t.creditOrigin != nil {
		credit.SetCreditOrigin(t.creditOrigin)
	}
	return credit
}

// IsDeliveredBy reports whether delivery, which has the sequence of t, is that of a credit of t.
func (t *Transfer) IsDeliveredBy(delivery command.Delivery) bool {
	return delivery.StampMs == t.stampMs && (t.stampMs == 0 || delivery.IdentityHash == t.Hash)
}

// FillResult sets result to the answer to a request that has waited for t, once its destination has credited it.
func (t *Transfer) FillResult(relation Relation, result *command.Result) {
	fillRelatedResult(t.getOutcome(), relation, result)
}

// outbox is the source's end of a link. transfers[i] has sequence floor+i, and is nil if it is settled.
type outbox struct {
	floor     uint64
	transfers []*Transfer
	outboxFlags
}

// outboxFlags each make a link refuse new transfers.
type outboxFlags struct {
	// isStalled lasts until the next settlement, and isStopped until the next epoch.
	isStalled, isStopped bool
}

func (o *outbox) getNext() uint64 { return o.floor + uint64(len(o.transfers)) }

type transitState struct {
	outboxes linktable.Table[outbox]
	inboxes  linktable.Table[inbox]
	// implied describes the links that outboxes lacks. It is equal on equal replicas: see compactOutboxes.
	implied      ImpliedLinks
	byIdentity   hashindex.Index[Transfer]
	totals       debitTotals
	stoppedCount int
	// stalledCount saves the leader the lookup of a link for each answer and each tick.
	stalledCount int
	// stampMs is that of the last Stamp. A leader logs one before the first transfer of its term.
	stampMs int64
	// reported and reportedRelation describe the last pending result.
	reported         *Transfer
	reportedRelation Relation
}

// findByIdentity returns the transfer in transit with the identity id, or nil.
func (t *transitState) findByIdentity(id outcome.Identity) *Transfer {
	return t.byIdentity.Find(id.Hash, func(candidate *Transfer) bool { return candidate.Identity == id })
}

// addTransfer gives source the next sequence of the link to destination.
func (t *transitState) addTransfer(source debit, destination quorum.ShardID) *Transfer {
	return t.appendTransfer(&Transfer{debit: source}, destination)
}

// appendTransfer is addTransfer for a transfer that has only its debit.
func (t *transitState) appendTransfer(added *Transfer, destination quorum.ShardID) *Transfer {
	link := t.findOrAddOutbox(destination)
	added.Destination = destination
	added.Sequence = link.getNext()
	added.stampMs = t.stampMs
	link.transfers = append(link.transfers, nil)
	t.insertTransfer(added)
	return added
}

// insertTransfer requires that the outbox has a slot for the sequence of added.
func (t *transitState) insertTransfer(added *Transfer) {
	link := t.outboxes.FindEnd(added.Destination)
	if link.transfers[added.Sequence-link.floor] != nil || t.findByIdentity(added.Identity) != nil {
		invariant.Failf("transfer %d to shard %d has the sequence or the identity of another", added.Sequence, added.Destination)
	}
	link.transfers[added.Sequence-link.floor] = added
	t.byIdentity.Add(added.Hash, added)
	t.totals.addDebit(&added.debit, 1)
}

func (t *transitState) removeTransfer(removed *Transfer) {
	link := t.outboxes.FindEnd(removed.Destination)
	if link.transfers[removed.Sequence-link.floor] != removed {
		invariant.Failf("transfer %d to shard %d is finished twice", removed.Sequence, removed.Destination)
	}
	link.transfers[removed.Sequence-link.floor] = nil
	t.byIdentity.Remove(removed.Hash, removed)
	t.totals.addDebit(&removed.debit, -1)
}

func (t *transitState) setStalled(destination quorum.ShardID, isStalled bool) {
	link := t.findOrAddOutbox(destination)
	if link.isStalled {
		t.stalledCount--
	}
	link.isStalled = isStalled
	if isStalled {
		t.stalledCount++
	}
}

// CountTransfers returns the number of unsettled transfers.
func (s *State) CountTransfers() int { return int(s.transit.totals.count) }

// IterateTransfers yields the unsettled transfers, ordered by destination and sequence.
func (s *State) IterateTransfers(yield func(*Transfer) bool) {
	for _, link := range s.transit.outboxes.IterateEnds {
		for _, unsettled := range link.transfers {
			if unsettled != nil && !yield(unsettled.share()) {
				return
			}
		}
	}
}

// GetOutbox returns the floor of the link to destination, and the sequence that its next transfer will have.
func (s *State) GetOutbox(destination quorum.ShardID) (floor, next uint64) {
	link := s.transit.getOutbox(destination)
	return link.floor, link.getNext()
}

// IsLinkStalled reports that a leader has logged the silence of destination, and no answer since.
func (s *State) IsLinkStalled(destination quorum.ShardID) bool {
	return s.transit.stalledCount > 0 && s.transit.getOutbox(destination).isStalled
}

// FindTransfer returns the transfer with sequence on the link to destination, or nil unless it is unsettled.
func (s *State) FindTransfer(destination quorum.ShardID, sequence uint64) *Transfer {
	return s.transit.findTransfer(destination, sequence).share()
}

func (t *transitState) findTransfer(destination quorum.ShardID, sequence uint64) *Transfer {
	link := t.outboxes.FindEnd(destination)
	if link == nil || sequence < link.floor || sequence >= link.getNext() {
		return nil
	}
	return link.transfers[sequence-link.floor]
}

// GetPendingTransfer returns the transfer for which the last Apply gave command.RefusalTransferPending, and the relation of that entry to it.
func (s *State) GetPendingTransfer() (*Transfer, Relation) {
	return s.transit.reported.borrow(), s.transit.reportedRelation
}

// ReportTransfer answers a request that must wait for the transfer in transit with the identity id.
func (s *State) ReportTransfer(id outcome.Identity, relation Relation, result *command.Result) {
	pending := s.transit.findByIdentity(id)
	if pending == nil {
		invariant.Failf("the identity %+v has no transfer in transit", id)
	}
	s.reportPending(pending, relation, result)
}

func (s *State) reportPending(pending *Transfer, relation Relation, result *command.Result) {
	*result = command.Result{Status: command.StatusUnknown, Refusal: command.RefusalTransferPending}
	s.transit.reported, s.transit.reportedRelation = pending, relation
}

// getLinkLimit returns the length at which an outbox is full.
func (s *State) getLinkLimit() int {
	switch {
	case s.transit.totals.count < maxShardTransfers:
		return command.MaxLinkTransfers
	case s.legacy != nil && !s.legacy.ReservesLinkTransfers():
		return 0
	}
	return reservedLinkTransfers
}

// admitTransfer reports whether the link to destination takes a transfer. A refusal is not an outcome, so a resend may succeed.
func (s *State) admitTransfer(destination quorum.ShardID, result *command.Result) bool {
	switch link := s.transit.getOutbox(destination); {
	case link.isStopped:
		*result = refuseDestination(destination, "disagrees with the shard of `from` after a rollback (see `wqkv status`)")
	case link.isStalled:
		*result = refuseDestination(destination, "is not answering")
	case len(link.transfers) >= s.getLinkLimit():
		result.SetError(command.StatusExhausted, "too many transfers from the shard of `from` are in transit")
		result.Refusal = command.RefusalTransitLimit
	default:
		return true
	}
	return false
}

// refuseDestination returns the refusal of a transfer or a capture whose destination has the given fault.
func refuseDestination(destination quorum.ShardID, fault string) command.Result {
	message := fmt.Sprintf("shard %d, which has the key `to`, %s, so this attempt moved no money", destination, fault)
	return command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalDestinationUnavailable, Message: message}
}

func findDestination(key []byte, shardCount uint32) quorum.ShardID {
	return command.FindDataShard(command.HashKey(key), int(shardCount))
}

// ApplyTransfer executes the debit of a transfer or a hold whose identity has no record.
func (s *State) ApplyTransfer(request *command.Command, digest outcome.Digest, version uint64, result *command.Result) {
	location := s.keys.FindKey(digest.KeyHash, request.Key)
	if location.IsAccount() {
		digest.MarkAccountMinimum(request)
	}
	if needsDecision(request, &location) {
		s.decideTransfer(request, &digest, &location, version, result)
		return
	}
	balance, reason := keys.BalanceChange{Delta: -request.Transfer.Amount, MinBalance: request.Transfer.MinBalance, MaxBalance: command.NoMaxBalance, CreatesKey: false}.Evaluate(&location)
	if reason != command.ReasonNone {
		rejection := outcome.First{Fingerprint: digest.Fingerprint, Reason: reason, Version: location.GetVersion(), Balance: balance}
		s.outcomes.RecordOutcome(&digest, rejection, nil)
		rejection.FillResult(result)
		return
	}
	destination := findDestination(request.Transfer.Destination, request.ShardCount)
	if request.Transfer.HoldTimeoutMs == 0 && !s.admitTransfer(destination, result) {
		return
	}
	cause := history.Cause{
		Kind: history.KindTransferOut, Counterparty: request.Transfer.Destination, Amount: request.Transfer.Amount, Origin: request.GetOrigin(),
	}
	if request.Transfer.HoldTimeoutMs > 0 {
		cause.Kind = history.KindHold
	}
	s.keys.PutBalance(&location, request.Key, balance, version, &cause)
	debited := debit{Digest: digest, Amount: request.Transfer.Amount, version: version, balance: balance}
	origin := s.selectStoredOrigin(&cause.Origin)
	if request.Transfer.HoldTimeoutMs > 0 {
		debited.setKeys(request.Key, request.Transfer.Destination, origin)
		s.openHold(debited, nil, &request.Transfer, result)
		return
	}
	added := allocateTransfer()
	added.debit = debited
	added.keyBuffer = added.copyKeys(added.keyBuffer, request.Key, request.Transfer.Destination, origin)
	s.reportPending(s.transit.appendTransfer(added, destination), RelationSame, result)
}

// ApplySettle ends the transfers that their destinations have credited, and records their outcomes.
func (s *State) ApplySettle(settlements []byte) {
	var buffer [settlementBatchSize]command.Delivery
	for reader := codec.NewReader(settlements); reader.Len() > 0; {
		batch := buffer[:0]
		for reader.Len() > 0 && len(batch) < len(buffer) {
			delivery := command.ReadSettlement(&reader)
			if reader.Err() == nil {
				batch = append(batch, delivery)
			}
		}
		s.settleBatch(batch)
	}
}

func (s *State) settleBatch(deliveries []command.Delivery) {
	s.prefetchSettlements(deliveries)
	for index := range deliveries {
		delivery := &deliveries[index]
		settled := s.transit.findTransfer(delivery.Peer, delivery.Sequence)
		if settled != nil {
			s.finishTransfer(settled, settled.getOutcome(), delivery.IsUnanswered)
			releaseTransfer(settled)
		}
	}
	// A second pass moves each outbox once, not once for each transfer.
	for index := range deliveries {
		s.raiseFloor(deliveries[index].Peer)
	}
}

// ApplyRefund answers with the outcome of the transfer, or reports it as pending under its new sequence.
func (s *State) ApplyRefund(delivery command.Delivery, keyHash, version uint64, result *command.Result) {
	refused := s.FindTransfer(delivery.Peer, delivery.Sequence)
	if refused == nil || refused.KeyHash != keyHash {
		result.SetError(command.StatusUnknown, "another leader has settled the transfer")
		return
	}
	if delivery.Reason == command.ReasonReserved {
		s.reportPending(s.requeueTransfer(refused), RelationSame, result)
		return
	}
	first := outcome.First{Fingerprint: refused.Fingerprint, Reason: delivery.Reason}
	cause := refused.buildCause(history.KindRefund)
	cause.Reason = delivery.Reason
	first.Version, first.Balance = s.returnAmount(&refused.debit, refused.Amount, version, 0, &cause)
	s.finishTransfer(refused, first, delivery.IsUnanswered)
	s.raiseFloor(refused.Destination)
	first.FillResult(result)
}

// requeueTransfer requires that the destination has committed a refusal of the sequence of refused, and that refused is shared,
// since the result uses its keys. Only an account refuses so, and no log of protocol version 5 has one.
func (s *State) requeueTransfer(refused *Transfer) *Transfer {
	s.transit.removeTransfer(refused)
	s.transit.setStalled(refused.Destination, false)
	requeued := s.transit.addTransfer(refused.debit, refused.Destination)
	s.raiseFloor(refused.Destination)
	return requeued
}

func (s *State) finishTransfer(finished *Transfer, first outcome.First, isUnanswered bool) {
	s.transit.removeTransfer(finished)
	s.transit.setStalled(finished.Destination, false)
	s.outcomes.RecordOutcome(&finished.Digest, first, nil)
	if finished.RequestMs != outcome.Retained && (isUnanswered || s.outcomes.IsTimestampExpired(finished.RequestMs)) {
		s.outcomes.RetainOutcome(&finished.Digest, first)
	}
}

func (s *State) raiseFloor(destination quorum.ShardID) {
	link, count := s.transit.outboxes.FindEnd(destination), 0
	for link != nil && count < len(link.transfers) && link.transfers[count] == nil {
		count++
	}
	if count > 0 {
		link.floor, link.transfers = link.floor+uint64(count), slices.Delete(link.transfers, 0, count)
		if len(link.transfers) == 0 && cap(link.transfers) > maxIdleLinkCapacity {
			link.transfers = nil
		}
	}
}
