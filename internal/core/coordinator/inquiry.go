package coordinator

// A posting never times out by itself, since its payment may be decided. Its shard asks the coordinator instead.
// The router repeats a step until it is answered, so a second one for the same posting would only add load to a shard that is slow.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// inquiryDelay is the interval between the rounds of inquiries. A posting is asked about once it has lasted for a whole one.
	inquiryDelay = 500 * time.Millisecond
	// congestedInquiryDelay replaces it while the node's steps get marks, since postings are then old only because nodes are busy.
	congestedInquiryDelay = 4 * inquiryDelay
	// maxInquiriesPerRound bounds the work of one tick. The rounds take turns among the postings.
	maxInquiriesPerRound = 4 * maxResendsPerTick
)

type inquiries struct {
	// endVersion is above the version of every posting that existed at startedAt, the time of the last round.
	endVersion uint64
	startedAt  time.Duration
	// skippedCount is the number of old postings that the next round passes over, because the last one ended there.
	skippedCount int
}

func (n *Node) getInquiryDelay(now time.Duration) time.Duration {
	if now < n.congestedUntil {
		return congestedInquiryDelay
	}
	return inquiryDelay
}

func (c *Coordinator[Request]) tickInquiries(nextVersion uint64) {
	state, now := c.host.GetLedger(), c.host.GetNow()
	if state.CountPendingPostings() == 0 || now-c.inquiries.startedAt < c.node.getInquiryDelay(now) && c.inquiries.endVersion != 0 {
		return
	}
	last := c.inquiries
	c.inquiries = inquiries{endVersion: nextVersion, startedAt: now}
	oldCount, sentCount := 0, 0
	for posting := range state.IteratePendingPostings {
		if posting.Version >= last.endVersion {
			continue
		}
		oldCount++
		destination := c.host.FindShard(posting.CoordinatorHash)
		if oldCount <= last.skippedCount || c.node.isInquired(postingID{posting.AttemptID, posting.GetKeyHash()}) || !c.canSend(destination) {
			continue
		}
		c.node.value = posting.AttemptID.AppendTo(c.node.value[:0])
		c.sendStep(Tag{Destination: destination, ID: posting.AttemptID, keyHash: posting.GetKeyHash(), purpose: purposeInquire}, command.Inquire, nil)
		sentCount++
		if sentCount == maxInquiriesPerRound {
			c.inquiries.skippedCount = oldCount
			return
		}
	}
}

// completeInquiry aborts the posting after a rejection, which says that its attempt has ended and has no decision.
func (c *Coordinator[Request]) completeInquiry(result *StepResult) {
	if result.status != command.StatusRejected {
		return
	}
	posting := c.host.GetLedger().FindPendingPosting(result.ID, result.keyHash)
	if posting != nil {
		c.sendAbort(purposeInquiredAbort, posting.AttemptID, posting.Version, posting.GetKey())
	}
}
