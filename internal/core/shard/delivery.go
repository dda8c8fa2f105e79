package shard

// The leader of a transfer's source shard sends the credit to the destination, and logs the answer.
// Everything here is volatile: the store has the unsettled transfers (see payment/transfer.go), and any
// later leader starts again from them.
//
// Invariants:
//   - Only transfers and floors of the applied state are sent, so both are committed.
//   - A Refund follows only the destination's committed refusal, never a timeout or an error.
//   - A caller learns "applied" once the destination has committed the credit, which is final before
//     the Settle is. It learns a refusal only once the Refund is applied.

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/base/hashindex"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/linktable"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// maxCreditsInFlight, per node, leaves most of the embedded router's capacity to clients.
	maxCreditsInFlight = 32 << 10
	// maxSettlements bounds one Settle entry.
	maxSettlements = 2048
	// A visit of a delivery that waits for its destination finds nothing to do. So for each deliveriesPerTick of them, the visits
	// are one more tick apart, up to maxDeliveryTickPeriod. That delays resends, and the settlements, which no caller waits for.
	deliveriesPerTick     = 4096
	maxDeliveryTickPeriod = 10
	// linkStallTimeout exceeds an election. After it without an answer, a link sends one credit at a time and accepts no transfer.
	linkStallTimeout = time.Second
)

type deliveryState uint8

const (
	deliveryQueued deliveryState = iota
	deliveryInFlight
	// deliveryDisputed has the answer that the link's ends disagree, and deliverySuspended also its entry in the log.
	deliveryDisputed
	deliverySuspended
	// deliveryAnswered has the destination's answer, and deliveryProposed also its entry in the log.
	deliveryAnswered
	deliveryProposed
)

// delivery is the leader's state for one unsettled transfer.
type delivery struct {
	*payment.Transfer
	// deliveryID repeats two fields of Transfer, which has left the CPU cache by the next tick.
	deliveryID
	// entryIndex is that of the Settle or the Refund, in state deliveryProposed.
	entryIndex uint64
	state      deliveryState
	// refusal is the destination's answer; none if it credited the amount.
	refusal command.Reason
	// dispute is its answer from state deliveryDisputed on. It is none if an earlier leader logged the suspension.
	dispute command.Suspension
	// isReported is true once a caller has been told that the transfer was applied.
	isReported bool
	// isInherited means that the debit is from an earlier term, whose leader may have reported the credit.
	isInherited bool
	// isCongested passes the credit's mark on to the callers, since they alone can slow the transfers to a busy shard.
	isCongested bool
	reservation reservationWait
	waiters     []waiter
	// firstWaiter is the array of waiters until there are several.
	firstWaiter [1]waiter
}

// deliveryPool has zero values, which the next transfers find in the cache.
var deliveryPool = sync.Pool{New: func() any { return new(delivery) }}

type deliveryID struct {
	destination quorum.ShardID
	sequence    uint64
}

func (i deliveryID) computeHash() uint64 {
	high, low := bits.Mul64(i.sequence<<16^i.sequence>>48^uint64(i.destination), 0x9e3779b97f4a7c15)
	return high ^ low
}

// outboundLink is the leader's state for one destination shard.
type outboundLink struct {
	// openCount counts the deliveries without an answer, and inFlightCount those of them that are sent.
	openCount, inFlightCount int32
	// progressAt is the time of the last answer, or since which openCount is positive.
	progressAt time.Duration
	// stallIndex is that of the last entry that stalls the link.
	stallIndex uint64
}

type deliveries struct {
	// list has the deliveries of all links, in the order of their start.
	list []*delivery
	byID hashindex.Index[delivery]
	// links has the destination of every delivery in list.
	links linktable.Table[outboundLink]
	// stalledCount counts the deliveries on stalled links, as of the last tick.
	stalledCount int
	// skippedTickCount is counted since the last visit of list.
	skippedTickCount int
	// snapshotNumber is the highest in the answers so far.
	snapshotNumber uint64
	// reservedCounts counts the deliveries that wait for a reservation by the hash of their payee, as of the last tick.
	reservedCounts map[uint64]int
	// stampMs is that of the term's last Stamp, or 0.
	stampMs int64
}

// findDelivery returns nil for an unknown id.
func (d *deliveries) findDelivery(id deliveryID) *delivery {
	return d.byID.Find(id.computeHash(), func(candidate *delivery) bool { return candidate.deliveryID == id })
}

// findOrStartDelivery returns the delivery of an unsettled transfer.
func (s *Shard) findOrStartDelivery(unsettled *payment.Transfer) *delivery {
	d, id := &s.deliveries, deliveryID{unsettled.Destination, unsettled.Sequence}
	found := d.findDelivery(id)
	if found != nil {
		return found
	}
	d.links.FindOrAddEnd(id.destination, outboundLink{})
	started := deliveryPool.Get().(*delivery)
	started.Transfer = unsettled
	started.deliveryID = id
	started.waiters = started.firstWaiter[:0]
	d.list = append(d.list, started)
	d.byID.Add(id.computeHash(), started)
	if len(s.turnQueues) > 0 {
		s.noteCreditForTurns(started)
	}
	if unsettled.Suspension != command.SuspensionNone {
		started.state = deliverySuspended
	} else {
		s.queueDelivery(started)
	}
	return started
}

// queueDelivery requires that the delivery is new or suspended.
func (s *Shard) queueDelivery(queued *delivery) {
	link := s.deliveries.links.FindEnd(queued.destination)
	queued.state = deliveryQueued
	if link.openCount++; link.openCount == 1 {
		link.progressAt = s.env.Now
	}
}

func (d *deliveries) hasOpenDelivery(destination quorum.ShardID) bool {
	link := d.links.FindEnd(destination)
	return link != nil && link.openCount > 0
}

func (s *Shard) isLinkStalled(destination quorum.ShardID) bool {
	return s.deliveries.hasOpenDelivery(destination) &&
		s.isSilentSince(destination, max(s.deliveries.links.FindEnd(destination).progressAt, s.env.getDestination(destination).credits.GetMarkTime()))
}

func (s *Shard) isSilentSince(destination quorum.ShardID, since time.Duration) bool {
	excess := s.env.Now - since - linkStallTimeout - 4*s.replica.GetLatency(quorum.Write)
	return excess > 0 && excess > s.env.getPathAllowance(destination)
}

// isLinkThrottled reports whether the link to destination may have only one credit in flight.
func (s *Shard) isLinkThrottled(store *kv.Store, destination quorum.ShardID) bool {
	return s.isLinkStalled(destination) || store.GetPayments().IsLinkStalled(destination)
}

// sendCredit sends a queued delivery, unless a limit defers it to a later tick.
func (s *Shard) sendCredit(queued *delivery) {
	link := s.deliveries.links.FindEnd(queued.Destination)
	store := s.machine.getStore()
	floor, _ := store.GetPayments().GetOutbox(queued.Destination)
	// Every link may have one credit in flight, so that dead destinations cannot starve the others.
	isLimited := link.inFlightCount > 0 && (s.isLinkThrottled(store, queued.Destination) || s.env.CreditsInFlight >= maxCreditsInFlight)
	// Only a restore can make an outbox longer than the destination's window.
	if isLimited || queued.Sequence-floor >= command.MaxLinkTransfers {
		return
	}
	queued.state = deliveryInFlight
	link.inFlightCount++
	s.env.noteCreditSend(queued.Destination)
	s.env.getDestination(queued.Destination).noteCredit(s.env.Now)
	s.env.credit = queued.BuildCredit(s.GetShard(), floor)
	s.env.credit.Credit.Delivery.SnapshotNumber = store.GetSnapshotNumber()
	s.env.Host.SendCredit(queued.Destination, &s.env.credit)
}

// CreditResult is the end of one Host.SendCredit.
type CreditResult struct {
	// Delivery is that of the credit, so its Peer is the source.
	Delivery       command.Delivery
	destination    quorum.ShardID
	status         command.Status
	reason         command.Reason
	refusal        command.Refusal
	snapshotNumber uint64
	isCongested    bool
}

// BuildCreditResult returns the end of the credit with delivery. It keeps no reference to result.
func BuildCreditResult(destination quorum.ShardID, delivery command.Delivery, result *command.Result) CreditResult {
	return CreditResult{delivery, destination, result.Status, result.Reason, result.Refusal, result.SnapshotNumber, result.IsCongested}
}

// CompleteCredit takes the result of a credit. One from an earlier term is as good as any, since the destination's answer never changes.
func (s *Shard) CompleteCredit(result CreditResult) {
	s.env.getDestination(result.destination).noteResult(&result, s.env.Now)
	sent := s.deliveries.findDelivery(deliveryID{result.destination, result.Delivery.Sequence})
	if sent == nil || sent.state != deliveryInFlight || !sent.IsDeliveredBy(result.Delivery) {
		return
	}
	link, wasStalled := s.deliveries.links.FindEnd(sent.destination), s.isLinkStalled(sent.destination) || s.machine.getPayments().IsLinkStalled(sent.destination)
	switch link.inFlightCount--; {
	case result.status == command.StatusOK || result.status == command.StatusRejected:
		sent.state, sent.refusal = deliveryAnswered, result.reason
	case suspensionsByStatus[result.status] != command.SuspensionNone && s.env.Host.GetStampMs() != 0:
		sent.state, sent.dispute = deliveryDisputed, suspensionsByStatus[result.status]
	default:
		sent.state = deliveryQueued
		return
	}
	s.deliveries.snapshotNumber = max(s.deliveries.snapshotNumber, result.snapshotNumber)
	link.openCount, link.progressAt = link.openCount-1, s.env.Now
	switch {
	case sent.state == deliveryDisputed:
	case sent.refusal == command.ReasonNone:
		sent.isCongested = result.isCongested
		// The settlement ends a logged stall, so it must precede the callers' next transfers.
		if s.reportCredited(sent); wasStalled && s.canProposeChange() {
			s.proposeSettlements([]*delivery{sent})
		}
	case sent.refusal == command.ReasonReserved:
		sent.reservation.noteRefusal(s.env.Now)
	case s.canProposeChange():
		s.proposeRefund(sent)
	}
}

// proposeRefund leaves refused to a later tick while a tail has used its reserve.
func (s *Shard) proposeRefund(refused *delivery) {
	if !s.hasTailReserve(refused.From) {
		return
	}
	refund := command.RefundArguments{
		Delivery: command.Delivery{
			Peer: refused.Destination, Sequence: refused.Sequence, Reason: refused.refusal, IsUnanswered: len(refused.waiters) == 0,
			SnapshotNumber: s.deliveries.snapshotNumber,
		},
	}.BuildCommand(refused.From)
	refused.state, refused.entryIndex = deliveryProposed, s.proposeReturn(s.findTurnQueue(refused.KeyHash), refund.AppendTo(nil))
}

// tickDeliveries forgets the settled transfers, adopts those without a delivery, resends, and proposes the settlements.
func (s *Shard) tickDeliveries(store *kv.Store) {
	d := &s.deliveries
	d.skippedTickCount++
	if d.skippedTickCount < min(1+(s.env.CreditsInFlight+d.stalledCount)/deliveriesPerTick, maxDeliveryTickPeriod) {
		return
	}
	d.skippedTickCount = 0
	d.stalledCount = 0
	d.reservedCounts = nil
	if len(d.list) == 0 && store.GetPayments().CountTransfers() == 0 {
		return
	}
	d.list = slices.DeleteFunc(d.list, func(tracked *delivery) bool {
		// If an earlier leader has settled a transfer in another state, that leads to one of these two. A reset ends a suspended one.
		isSettled := tracked.state == deliveryProposed && tracked.entryIndex <= s.GetAppliedIndex() ||
			(tracked.state == deliveryQueued || tracked.state == deliverySuspended) && store.GetPayments().FindTransfer(tracked.destination, tracked.sequence) == nil
		if isSettled {
			s.forgetDelivery(tracked)
		}
		return isSettled
	})
	if len(d.list) < store.GetPayments().CountTransfers() {
		for unsettled := range store.GetPayments().IterateTransfers {
			s.findOrStartDelivery(unsettled)
		}
	}
	var credited []*delivery
	canPropose, hasDispute := s.canProposeChange(), false
	for _, tracked := range d.list {
		s.expireWaiters(tracked)
		d.countReserved(tracked)
		switch {
		case tracked.state <= deliveryInFlight:
			if tracked.state == deliveryQueued && s.env.CreditResendBudget > 0 {
				if s.sendCredit(tracked); tracked.state == deliveryInFlight {
					s.env.CreditResendBudget--
				}
			}
			if s.isLinkThrottled(store, tracked.destination) {
				d.stalledCount++
			}
		case tracked.state == deliveryDisputed:
			hasDispute = true
		case tracked.state != deliveryAnswered || !canPropose:
		case tracked.refusal == command.ReasonReserved && s.env.Now < tracked.reservation.requeueAt:
		case tracked.refusal != command.ReasonNone:
			s.proposeRefund(tracked)
		default:
			credited = append(credited, tracked)
		}
	}
	for batch := range slices.Chunk(credited, maxSettlements) {
		s.proposeSettlements(batch)
	}
	if canPropose && (hasDispute || d.stalledCount > 0) {
		s.proposeSuspensions(store)
	}
	if len(d.list) == 0 {
		d.list = nil
		d.byID = hashindex.Index[delivery]{}
		d.links = linktable.Table[outboundLink]{}
	}
}

func (s *Shard) proposeSettlements(credited []*delivery) {
	settle := command.Command{Kind: command.Settle, Settle: command.SettleArguments{SnapshotNumber: s.deliveries.snapshotNumber}}
	for _, settled := range credited {
		settle.Value = command.AppendSettlement(settle.Value, command.Delivery{Peer: settled.destination, Sequence: settled.sequence, IsUnanswered: !settled.isReported})
	}
	index := s.replica.Propose(settle.AppendTo(nil))
	for _, settled := range credited {
		settled.state, settled.entryIndex = deliveryProposed, index
	}
}

// forgetDelivery drops a settled delivery. It is queued, or has waiters, only if a reset or an entry of an earlier leader ended it.
func (s *Shard) forgetDelivery(settled *delivery) {
	s.failWaiters(settled, "another leader or a reset of its link has ended the delivery of the transfer")
	s.deliveries.byID.Remove(settled.computeHash(), settled)
	if settled.state == deliveryQueued {
		s.deliveries.links.FindEnd(settled.destination).openCount--
	}
	settled.Return()
	*settled = delivery{}
	deliveryPool.Put(settled)
}

func (s *Shard) abandonDeliveries() {
	for _, abandoned := range s.deliveries.list {
		s.failWaiters(abandoned, "the leader stepped down while the transfer was in transit")
	}
	s.deliveries = deliveries{}
}

// findStalledDestination returns the destination shard of an encoded Transfer if that has stopped answering, and otherwise 0.
// To refuse such a transfer keeps its amount in the account, instead of in transit for the length of an outage.
// The store refuses it too once the stall is logged, and this saves that entry.
// It returns 0 for a resend, which debits nothing and is owed its first outcome.
func (s *Shard) findStalledDestination(body []byte) quorum.ShardID {
	if s.deliveries.stalledCount == 0 {
		return 0
	}
	var transfer command.Command
	if transfer.Decode(body) != nil || transfer.Transfer.HoldTimeoutMs > 0 {
		return 0
	}
	destination := command.FindDataShard(command.HashKey(transfer.Transfer.Destination), int(transfer.ShardCount))
	store := s.machine.getStore()
	isStillStalled := store.GetPayments().IsLinkStalled(destination) && s.deliveries.hasOpenDelivery(destination)
	if (isStillStalled || s.isLinkStalled(destination)) && !store.GetOutcomes().HasRecord(&transfer, command.PeekCheck(body)) {
		return destination
	}
	return 0
}
