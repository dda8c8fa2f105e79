package payment

// A view outlives the log that could rebuild the store, so the money and the links are audited before each one, and after a load.

import (
	"errors"
	"fmt"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
)

func (s *State) checkPayments() error {
	return errors.Join(s.transit.checkConsistency(), s.holds.checkConsistency())
}

func (s *State) assertPayments() {
	if err := s.checkPayments(); err != nil {
		invariant.Failf("%v", err)
	}
}

// checkConsistency checks that the outboxes, the index and the totals have the same transfers.
func (t *transitState) checkConsistency() error {
	var totals debitTotals
	var stoppedCount, stalledCount int
	for destination, link := range t.outboxes.IterateEnds {
		earlierCount := totals.count
		for offset, unsettled := range link.transfers {
			if unsettled == nil {
				continue
			}
			if unsettled.Destination != destination || unsettled.Sequence != link.floor+uint64(offset) || t.findByIdentity(unsettled.Identity) != unsettled {
				return fmt.Errorf("transfer %d to shard %d is not indexed, or is at sequence %d of the link to shard %d", unsettled.Sequence, unsettled.Destination, link.floor+uint64(offset), destination)
			}
			if unsettled.Suspension != command.SuspensionNone && !link.isStopped {
				return fmt.Errorf("transfer %d to shard %d is suspended, and its link is not stopped", unsettled.Sequence, destination)
			}
			totals.addDebit(&unsettled.debit, 1)
		}
		if link.isStalled && totals.count == earlierCount {
			return fmt.Errorf("the link to shard %d is stalled with no transfer whose settlement would end that", destination)
		}
		if link.isStopped {
			stoppedCount++
		}
		if link.isStalled {
			stalledCount++
		}
	}
	if stalledCount != t.stalledCount {
		return fmt.Errorf("%d links are stalled, expected %d", stalledCount, t.stalledCount)
	}
	if totals != t.totals || t.byIdentity.Len() != int(totals.count) || stoppedCount != t.stoppedCount {
		return fmt.Errorf("the outboxes have %+v and %d stopped links, expected %+v, %d indexed transfers and %d stopped links", totals, stoppedCount, t.totals, t.byIdentity.Len(), t.stoppedCount)
	}
	return nil
}

// checkConsistency checks that the heap, the index and the totals have the same holds. Unlike a walk, it takes constant time for a million of them.
func (t *holdTable) checkConsistency() error {
	if count := int64(len(t.byDeadline)); len(t.byIdentity) != len(t.byDeadline) || t.totals.count != count || t.refundCount > count {
		return fmt.Errorf("%d holds have a deadline, %d are indexed, %d are counted and %d are refunds", count, len(t.byIdentity), t.totals.count, t.refundCount)
	}
	return nil
}
