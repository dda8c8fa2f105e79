package creditchannel

// The router's copy of an overdue credit starts from nothing, so the answer to the channel's attempt usually comes first
// if the destination is only slow. Whichever result arrives first ends the credit.

import (
	"sync/atomic"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// Claim is the right to end one overdue credit. It is safe for concurrent use.
type Claim struct{ isAcquired atomic.Bool }

// TryAcquire returns true exactly once. It always does for a nil Claim, whose credit only the router can end.
func (c *Claim) TryAcquire() bool { return c == nil || !c.isAcquired.Swap(true) }

type overdueAttempt[Tag any] struct {
	claim       Claim
	destination quorum.ShardID
	kind        command.Kind
	tag         Tag
}

// overdueAttempts has at most maxAttempts. Only the router ends the credits beyond those.
type overdueAttempts[Tag any] struct {
	byID map[uint64]*overdueAttempt[Tag]
	// ids has the keys of byID, oldest first.
	ids []uint64
}

func (o *overdueAttempts[Tag]) addAttempt(late *attempt[Tag]) *Claim {
	added := &overdueAttempt[Tag]{destination: late.destination, kind: command.PeekKind(late.body), tag: late.tag}
	if o.byID == nil {
		o.byID = map[uint64]*overdueAttempt[Tag]{}
	}
	if len(o.ids) < maxAttempts {
		o.byID[late.id] = added
		o.ids = append(o.ids, late.id)
	}
	return &added.claim
}

// removeEndedAttempts keeps an attempt for at most the router's timeout, within which every earlier one ends.
func (o *overdueAttempts[Tag]) removeEndedAttempts() {
	for ; len(o.ids) > 0 && o.byID[o.ids[0]].claim.isAcquired.Load(); o.ids = o.ids[1:] {
		delete(o.byID, o.ids[0])
	}
}

// finishOverdueAttempt acts on c.result, the response with id. It leaves a failure to the router's retries.
func (c *Channel[Tag]) finishOverdueAttempt(id uint64) {
	late := c.overdue.byID[id]
	if late != nil && isAnswer(&c.result) && late.claim.TryAcquire() {
		c.result.AssignNumber(late.kind)
		c.host.CompleteCredit(late.destination, late.tag, &c.result)
	}
}
