package shard

import (
	"bunting.example/wqkv/internal/base/prefetch"
)

// CreditPrefetchSteps is the length of the chain of cache misses in CompleteCredit.
const CreditPrefetchSteps = 3

// PrefetchCredit starts loading one step of that chain, from 0. A caller runs each step for a batch of results.
func (s *Shard) PrefetchCredit(result *CreditResult, step int) {
	d := &s.deliveries
	id := deliveryID{result.destination, result.Delivery.Sequence}
	if step == 0 {
		d.byID.Prefetch(id.computeHash())
		d.links.Prefetch(id.destination)
		return
	}
	// A match by the hash alone reads nothing of the delivery.
	sent := d.byID.Find(id.computeHash(), func(*delivery) bool { return true })
	if step == 1 {
		prefetch.Value(sent)
	} else if sent != nil {
		prefetch.Value(sent.Transfer)
	}
}
