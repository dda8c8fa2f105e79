package metrics

import "github.com/prometheus/client_golang/prometheus"

// collectPayments reports money only for the shards that the node leads, so that the sum over all nodes counts it once.
func (s *NodeState) collectPayments(e emitter) {
	var idempotencyKeys, holds, heldAmount, deferredRefunds, transfers, transitAmount, stalledTransfers, stoppedLinks, expiryLagSeconds float64
	var decisions, pendingPostings float64
	for _, shard := range s.Status.Shards {
		expiryLagSeconds = max(expiryLagSeconds, shard.ExpiryLag.Seconds())
		stats := shard.Store.Payments
		if idempotencyKeys += float64(stats.IdempotencyCount); shard.IsLeader {
			holds, heldAmount = holds+float64(stats.HoldCount), heldAmount+float64(stats.HeldAmount)
			transfers, transitAmount = transfers+float64(stats.TransitCount), transitAmount+float64(stats.TransitAmount)
			deferredRefunds += float64(stats.DeferredRefundCount)
			decisions += float64(stats.DecisionCount)
			pendingPostings += float64(stats.PendingPostingCount)
			stoppedLinks += float64(stats.StoppedLinkCount)
			stalledTransfers += float64(shard.StalledTransferCount)
		}
	}
	e.emitGauge("idempotency_records", "Outcomes that this node's replicas keep for idempotency_retention.", idempotencyKeys)
	e.emitGauge("expiry_lag_seconds", "How long the oldest hold or idempotency key in this node's replicas has been due to expire.", expiryLagSeconds)
	e.emitValue(buildDescription("shard_clock_lost_seconds_total", "Wall time that the clocks of led shards have not counted, which delays their expiries.", nil),
		prometheus.CounterValue, s.Status.LostClockTime.Seconds())
	e.emitGauge("holds", "Open holds and deferred refunds in the shards that this node leads.", holds)
	e.emitGauge("held_amount", "Sum of the amounts of the holds and refunds in wqkv_holds.", heldAmount)
	e.emitGauge("deferred_refunds", "Amounts that wait to return to a key that is not a balance or would overflow.", deferredRefunds)
	e.emitGauge("transfers_in_transit", "Transfers that are debited and not settled, in the shards that this node leads.", transfers)
	e.emitGauge("transit_amount", "Sum of the amounts of the transfers in wqkv_transfers_in_transit.", transitAmount)
	e.emitGauge("transfers_stalled", "Transfers in transit whose destination's shard has not answered for over a second.", stalledTransfers)
	e.emitGauge("payments_unsettled", "Payments of accounts or several legs that are decided and not settled, in the shards that this node leads.", decisions)
	e.emitGauge("postings_pending", "Changes of keys that payments of accounts or several legs have reserved and not finished, in the shards that this node leads.", pendingPostings)
	e.emitGauge("links_stopped", "Links from the shards that this node leads that refuse transfers, because their two ends disagree.", stoppedLinks)
}
