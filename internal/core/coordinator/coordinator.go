// Package coordinator is what the leader of a shard does for the payments of package ledger: it collects the votes of
// an attempt, sends the Finishes of each decision, settles it, and asks about the shard's own postings that stay pending.
// Everything here is volatile. A later leader starts again from the decisions and postings in the store.
//
// Invariants:
//   - An attempt lasts for at most one term, and its votes enter the log only while it lasts. So once a leader does not
//     run an attempt, every entry that it logs follows any commit point of that attempt.
//   - A leader aborts a posting only if the attempt's votes cannot enter the log, or are applied and have left no decision.
//   - A caller learns an outcome once every Finish of its decision is committed, which is final before the settlement is.
package coordinator

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxResendsPerTick keeps the decisions and postings that a new leader finds from stalling its node.
const maxResendsPerTick = 256

// Host is the shard that a Coordinator leads. Request is its handle of a caller, which gets exactly one
// call of SubmitVotes, Respond or FailWaiter each time that the Coordinator takes it.
type Host[Request any] interface {
	Sender
	GetNow() time.Duration
	GetShard() quorum.ShardID
	// FindShard returns the data shard that owns keyHash.
	FindShard(keyHash uint64) quorum.ShardID
	// GetLedger and GetSnapshotNumber return the applied state.
	GetLedger() *ledger.State
	GetSnapshotNumber() uint64
	GetAppliedIndex() uint64
	// GetSilenceTimeout returns the time in which a shard that is as fast as this one answers a step, even after an election.
	GetSilenceTimeout() time.Duration
	// GetPathAllowance returns the further time that the shard id needs because its node is slow or distant.
	GetPathAllowance(id quorum.ShardID) time.Duration
	// IsExpired reports that the caller of request has stopped waiting.
	IsExpired(request Request) bool
	// SubmitVotes routes the encoded write again, with votes. It neither retains nor modifies body.
	SubmitVotes(request Request, body, votes []byte)
	// ProposeEntry returns the index of entry, or 0 if the leader cannot log it now.
	ProposeEntry(entry *command.Command) uint64
	Respond(request Request, result *command.Result)
	// FailWaiter answers a caller whose outcome is decided, and not yet visible on every key.
	FailWaiter(request Request, cause WaitFailure)
}

// WaitFailure says why a caller's wait for the Finishes of a decision has ended without them.
type WaitFailure uint8

const (
	// FailureTimeout means that no caller has learned the outcome.
	FailureTimeout WaitFailure = iota
	// FailureInheritedTimeout is the timeout for a decision of an earlier term, whose leader may have reported the outcome.
	FailureInheritedTimeout
	// FailureLeaderChanged ends the term.
	FailureLeaderChanged
)

// Coordinator is the state of one leader for one term.
type Coordinator[Request any] struct {
	host Host[Request]
	node *Node
	// attemptList and completionList make a run deterministic, and can have ended elements. completionList omits a completion
	// that has no waiter and lacks an acknowledgement, so that the cost of a tick does not grow during another shard's outage.
	attempts       map[command.AttemptID]*attempt[Request]
	attemptList    []*attempt[Request]
	completions    map[command.AttemptID]*completion[Request]
	completionList []*completion[Request]
	unsentFinishes finishQueues
	// snapshotNumber is the highest in the answers so far.
	snapshotNumber uint64
	inquiries      inquiries
}

// New returns the coordinator of a term.
func New[Request any](host Host[Request], node *Node) *Coordinator[Request] {
	return &Coordinator[Request]{
		host: host, node: node,
		attempts: map[command.AttemptID]*attempt[Request]{}, completions: map[command.AttemptID]*completion[Request]{},
	}
}

// IsIdle reports that c tracks no attempt and no decision.
func (c *Coordinator[Request]) IsIdle() bool { return len(c.attemptList)+len(c.completions) == 0 }

// CompleteStep takes the result of a step. One from an earlier term is as good as any, since a committed answer never changes.
func (c *Coordinator[Request]) CompleteStep(result *StepResult) {
	c.snapshotNumber = max(c.snapshotNumber, result.answer.SnapshotNumber)
	switch result.purpose {
	case purposePrepare:
		c.completePrepare(result)
	case purposeFinish:
		c.completeFinish(result)
	case purposeInquire:
		c.completeInquiry(result)
	}
}

// Tick ends late attempts, adopts, resends and settles decisions, and inquires. Call it about every 20 ms.
// nextVersion is above that of every posting so far.
func (c *Coordinator[Request]) Tick(nextVersion uint64) {
	c.tickAttempts()
	c.tickCompletions()
	c.sendQueuedFinishes()
	c.tickInquiries(nextVersion)
}

// Abandon answers all callers when the leader steps down. c must not be used afterwards.
func (c *Coordinator[Request]) Abandon() {
	for _, abandoned := range c.attemptList {
		if abandoned.state == attemptCollecting {
			const message = "the leader stepped down before the payment was decided, so this attempt moved no money"
			c.failAttempt(abandoned, command.StatusUnavailable, command.RefusalLeaderChanged, message)
		}
	}
	for _, abandoned := range c.completionList {
		for _, waiting := range abandoned.waiters {
			c.host.FailWaiter(waiting.request, FailureLeaderChanged)
		}
	}
}

// canSend reports whether a step that a tick can repeat should be sent to id now.
func (c *Coordinator[Request]) canSend(id quorum.ShardID) bool {
	return !c.node.isFull(id, 4) && !c.isSilent(id)
}

// isSilent asks for the path's allowance only after the usual timeout, so that a timely shard costs no lookup.
func (c *Coordinator[Request]) isSilent(id quorum.ShardID) bool {
	now, timeout := c.host.GetNow(), c.host.GetSilenceTimeout()
	return c.node.isSilent(id, now, timeout) && c.node.isSilent(id, now, timeout+c.host.GetPathAllowance(id))
}

// sendStep sends a command whose Value is c.node.value.
func (c *Coordinator[Request]) sendStep(tag Tag, kind command.Kind, key []byte) {
	tag.Source = c.host.GetShard()
	tag.sentAt = c.host.GetNow()
	c.node.noteSend(&tag)
	step := &c.node.step
	step.Kind = kind
	step.Key = key
	step.Value = c.node.value
	step.Credit.Delivery.Peer = tag.Source // the router then relays it through that shard's members if it must, like a credit
	c.host.SendPaymentStep(tag, step)
	step.Key = nil
}

// sendAbort ends a pending posting. It is sent once, since the posting's shard inquires if it is lost.
func (c *Coordinator[Request]) sendAbort(cause purpose, id command.AttemptID, version uint64, key []byte) {
	keyHash := command.HashKey(key)
	destination := c.host.FindShard(keyHash)
	if c.canSend(destination) {
		c.node.value = command.AppendFinish(c.node.value[:0], 0, &command.PostingChange{AttemptID: id, Version: version, Step: command.FinishAbort}, nil)
		c.sendStep(Tag{Destination: destination, ID: id, keyHash: keyHash, purpose: cause}, command.Finish, key)
	}
}
