package shard

// A reservation lasts for as long as the shard that has made it is down. A credit that it refuses must not stop its link
// meanwhile, so the leader moves the transfer to the link's end after a delay, and delivers it again.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// The delay doubles from minRequeueDelay. The transfer keeps the link's floor during it, so maxRequeueDelay
	// must be shorter than the time in which a link carries command.MaxLinkTransfers.
	minRequeueDelay, maxRequeueDelay = 10 * time.Millisecond, 160 * time.Millisecond
	// maxReservedDeliveries of one payee make the leader refuse further transfers to it, which would fill the link.
	maxReservedDeliveries = 16
)

// reservationWait is zero until a reservation has refused the transfer.
type reservationWait struct {
	delay, requeueAt time.Duration
}

func (w *reservationWait) noteRefusal(now time.Duration) {
	w.delay = min(max(2*w.delay, minRequeueDelay), maxRequeueDelay)
	w.requeueAt = now + w.delay
}

func (d *deliveries) countReserved(tracked *delivery) {
	if tracked.reservation.delay == 0 {
		return
	}
	if d.reservedCounts == nil {
		d.reservedCounts = map[uint64]int{}
	}
	d.reservedCounts[command.HashKey(tracked.To)]++
}

// continueDelivery follows the Refund that has given the transfer of previous a new sequence, and passes its callers on.
func (s *Shard) continueDelivery(previous *delivery) {
	requeued, _ := s.machine.getPayments().GetPendingTransfer()
	next := s.findOrStartDelivery(requeued)
	next.reservation = previous.reservation
	next.waiters = append(next.waiters, previous.waiters...)
	previous.waiters = previous.waiters[:0]
	s.sendCredit(next)
}
