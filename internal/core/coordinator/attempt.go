package coordinator

// Two sends of one write get an attempt each. The first commit point records the identity, so the second has no effect.

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/quorum"
)

// minVoteTimeout is for a destination whose latency is not yet known. It covers three delays of 800 ms,
// and leaves time to refuse the payment within a router's default timeout.
const minVoteTimeout = 3 * time.Second

// minResendDelay precedes the second resend of the Prepares that were refused for overload. It doubles with each further one.
const minResendDelay = 40 * time.Millisecond

type attemptState uint8

const (
	// attemptCollecting has the caller, and waits for the voters or a reservation. Its votes are in no unapplied entry.
	attemptCollecting attemptState = iota
	// attemptVoted has passed the caller to the shard with the votes, which may be in the log.
	attemptVoted
	// attemptEnded can never get a decision that it does not have. It is kept only to abort late acceptances.
	attemptEnded
)

type voterState uint8

const (
	// voterUnasked has no Prepare in flight, because an overloaded node or a reservation has refused the last, or a contended key comes first.
	voterUnasked voterState = iota
	voterAsked
	voterAnswered
)

type voter struct {
	key         []byte
	keyHash     uint64
	prepare     command.PrepareArguments
	destination quorum.ShardID
	legIndex    uint8
	state       voterState
	// isContended means that the voters with higher hashes wait for its acceptance.
	isContended bool
	// acceptance has version 0 unless the key has a posting.
	acceptance command.Acceptance
}

type attempt[Request any] struct {
	id      command.AttemptID
	state   attemptState
	request Request
	// body is the encoded write, until the attempt ends.
	body         []byte
	firstKeyHash uint64
	voters       []voter
	// awaitedCount counts the Prepares in flight, and acceptedCount the voters that have accepted.
	awaitedCount, acceptedCount int
	// changedAt is the time of the last change of state, or of the last answer that has caused further Prepares.
	startedAt, changedAt time.Duration
	// waitDeadline is 0 until the attempt meets a reservation.
	waitDeadline time.Duration
	// resendAt is the earliest time at which a tick sends Prepares, and resendDelay the wait after the next refusal for overload.
	resendAt, resendDelay time.Duration
	isResendDeferred      bool
	isCongested           bool
}

// StartAttempt sends the Prepares of plan, or refuses request. body is its encoded write, which the attempt keeps.
// bootID identifies this process.
func (c *Coordinator[Request]) StartAttempt(request Request, body []byte, plan *ledger.Plan, bootID uint64) {
	now, parties := c.host.GetNow(), plan.GetParties()
	started := &attempt[Request]{id: c.node.drawAttemptID(bootID), request: request, body: body, startedAt: now, changedAt: now}
	started.voters = make([]voter, 0, len(parties)-1)
	keys := make([]byte, 0, len(body))
	started.firstKeyHash = command.HashKey(parties[0].Key)
	for index := range parties {
		if !plan.IsVoter(index) {
			continue
		}
		party := &parties[index]
		keys = append(keys, party.Key...)
		added := voter{key: keys[len(keys)-len(party.Key):], keyHash: command.HashKey(party.Key), legIndex: party.GetFirstLegIndex()}
		added.destination = c.host.FindShard(added.keyHash)
		added.isContended = c.node.contended.hasKey(added.keyHash, now)
		if c.isSilent(added.destination) || c.node.isFull(added.destination, 3) {
			c.failAttemptFor(started, &added)
			return
		}
		added.prepare = plan.BuildPrepare(index)
		added.prepare.AttemptID = started.id
		added.prepare.CoordinatorHash = started.firstKeyHash
		started.voters = append(started.voters, added)
	}
	c.attempts[started.id] = started
	c.attemptList = append(c.attemptList, started)
	c.sendPrepares(started)
}

func (c *Coordinator[Request]) sendPrepares(running *attempt[Request]) {
	maxHash := running.getMaxAskedHash()
	for index := range running.voters {
		asked := &running.voters[index]
		if asked.state != voterUnasked || asked.keyHash > maxHash || !c.canSend(asked.destination) {
			continue
		}
		asked.state = voterAsked
		running.awaitedCount++
		c.node.value = asked.prepare.AppendTo(c.node.value[:0])
		c.sendStep(Tag{Destination: asked.destination, ID: running.id, purpose: purposePrepare, index: uint8(index)}, command.Prepare, asked.key)
	}
}

// IsRunning reports whether the votes of the attempt id may still enter the log.
func (c *Coordinator[Request]) IsRunning(id command.AttemptID) bool {
	found := c.attempts[id]
	return found != nil && found.state != attemptEnded
}

func (c *Coordinator[Request]) completePrepare(result *StepResult) {
	running := c.attempts[result.ID]
	if running == nil {
		return // the attempt of an earlier term; the key's shard will inquire
	}
	answered := &running.voters[result.index]
	answered.state = voterAnswered
	running.awaitedCount--
	running.isCongested = running.isCongested || result.isCongested
	if result.status == command.StatusOK {
		answered.acceptance = command.Acceptance{Version: result.version, Asset: result.answer.Asset}
	}
	switch {
	case running.state == attemptEnded:
		c.abortPosting(running, answered)
		c.forgetAnswered(running)
	case running.state == attemptVoted:
	case result.status == command.StatusOK:
		running.acceptedCount++
		if running.acceptedCount == len(running.voters) {
			c.submitVotes(running, command.Votes{})
		} else if answered.isContended {
			running.changedAt = c.host.GetNow()
			c.sendPrepares(running)
		}
	case result.status == command.StatusRejected && result.reason == command.ReasonReserved:
		c.handleReservedVoter(running, answered)
	case result.status == command.StatusRejected:
		c.submitVotes(running, command.Votes{Rejection: result.reason, RejectedLegIndex: answered.legIndex})
	case result.refusal == command.RefusalOverload || result.refusal == command.RefusalQueueFull:
		// A new attempt would have to pass every shard at once, which one with many keys may never do.
		answered.state = voterUnasked
		running.isCongested = true
		running.deferResend(c.host.GetNow())
	default:
		c.failAfterError(running, answered, result)
	}
}

// deferResend follows a refusal for overload. Those that arrive before the resend count as one.
func (a *attempt[Request]) deferResend(now time.Duration) {
	if !a.isResendDeferred {
		a.isResendDeferred = true
		a.resendAt = now + a.resendDelay
		a.resendDelay = max(2*a.resendDelay, minResendDelay)
	}
}

// handleReservedVoter lets the next tick ask reserved again, or fails the attempt.
func (c *Coordinator[Request]) handleReservedVoter(running *attempt[Request], reserved *voter) {
	if c.awaitReservation(running, reserved.keyHash) {
		reserved.state = voterUnasked
		reserved.isContended = true
		running.changedAt = c.host.GetNow()
		return
	}
	var refusal command.Result
	ledger.RefuseReserved(&refusal)
	c.failAttempt(running, refusal.Status, refusal.Refusal, refusal.Message)
}

func (c *Coordinator[Request]) submitVotes(voted *attempt[Request], votes command.Votes) {
	votes.AttemptID = voted.id
	votes.SnapshotNumber = c.snapshotNumber
	var buffer [2 * command.MaxLegs]command.Acceptance
	acceptances := buffer[:0]
	for index := 0; index < len(voted.voters) && votes.Rejection == command.ReasonNone; index++ {
		acceptances = append(acceptances, voted.voters[index].acceptance)
	}
	voted.state = attemptVoted
	voted.changedAt = c.host.GetNow()
	c.host.SubmitVotes(voted.request, voted.body, votes.AppendTo(make([]byte, 0, 16+12*len(acceptances)), acceptances))
}

// failAfterError passes on only the statuses that say nothing of the payment's own request.
func (c *Coordinator[Request]) failAfterError(failed *attempt[Request], asked *voter, result *StepResult) {
	status, refusal := command.StatusUnavailable, command.RefusalDestinationUnavailable
	if result.status == command.StatusExhausted {
		status, refusal = result.status, result.refusal
	}
	const format = "shard %d, which has a key of leg %d, answered %s, so this attempt moved no money"
	c.failAttempt(failed, status, refusal, fmt.Sprintf(format, asked.destination, asked.legIndex, command.GetCause(result.status, result.refusal)))
}

// failAttemptFor fails an attempt whose voter is late, or cannot be asked.
func (c *Coordinator[Request]) failAttemptFor(failed *attempt[Request], late *voter) {
	status, refusal, fault := command.StatusExhausted, command.RefusalQueueFull, "is overloaded"
	if c.isSilent(late.destination) {
		status, refusal, fault = command.StatusUnavailable, command.RefusalDestinationUnavailable, "is not answering"
	}
	c.failAttempt(failed, status, refusal, fmt.Sprintf("shard %d, which has a key of leg %d, %s, so this attempt moved no money", late.destination, late.legIndex, fault))
}

// failAttempt requires the state attemptCollecting, so that the refusal is true.
func (c *Coordinator[Request]) failAttempt(failed *attempt[Request], status command.Status, refusal command.Refusal, message string) {
	c.host.Respond(failed.request, &command.Result{Status: status, Refusal: refusal, Message: message, IsCongested: failed.isCongested})
	c.abortAttempt(failed)
}

func (c *Coordinator[Request]) abortAttempt(aborted *attempt[Request]) {
	for index := range aborted.voters {
		c.abortPosting(aborted, &aborted.voters[index])
	}
	c.endAttempt(aborted)
}

func (c *Coordinator[Request]) abortPosting(aborted *attempt[Request], asked *voter) {
	if asked.acceptance.Version != 0 {
		c.sendAbort(purposeAbort, aborted.id, asked.acceptance.Version, asked.key)
	}
}

func (c *Coordinator[Request]) endAttempt(ended *attempt[Request]) {
	ended.state = attemptEnded
	ended.body = nil
	c.forgetAnswered(ended)
}

func (c *Coordinator[Request]) forgetAnswered(ended *attempt[Request]) {
	if ended.awaitedCount == 0 {
		delete(c.attempts, ended.id)
	}
}

// EndVotedAttempt follows the entry with the votes of id, and returns whether a voter asked its senders to send less.
// If that entry has left no decision, no other can, since a caller has only one unapplied entry with these votes.
func (c *Coordinator[Request]) EndVotedAttempt(id command.AttemptID) (isCongested bool) {
	applied := c.attempts[id]
	switch {
	case applied == nil:
		return false
	case c.host.GetLedger().FindDecision(id) == nil:
		c.abortAttempt(applied)
	default:
		c.endAttempt(applied)
	}
	return applied.isCongested
}

// getVoteTimeout returns the time for which running waits for a Prepare in flight.
func (c *Coordinator[Request]) getVoteTimeout(running *attempt[Request]) time.Duration {
	var latency time.Duration
	for index := range running.voters {
		id := running.voters[index].destination
		latency = max(latency, c.node.getDestination(id).latency, c.host.GetPathAllowance(id))
	}
	return max(minVoteTimeout, c.host.GetSilenceTimeout()+latency)
}

func (c *Coordinator[Request]) tickAttempts() {
	if len(c.attemptList) == 0 {
		return
	}
	now, timeout := c.host.GetNow(), c.host.GetSilenceTimeout()
	var retried []*attempt[Request]
	c.attemptList = slices.DeleteFunc(c.attemptList, func(running *attempt[Request]) bool {
		age := now - running.changedAt
		switch {
		case running.state == attemptVoted && age > timeout:
			c.endAttempt(running) // its votes may be in the log, so only an Inquire, which follows them, may abort
		case running.state != attemptCollecting:
		case running.acceptedCount == len(running.voters):
			retried = append(retried, running)
		case age > timeout && (running.awaitedCount == 0 || age > c.getVoteTimeout(running)):
			maxHash := running.getMaxAskedHash()
			late := slices.IndexFunc(running.voters, func(asked voter) bool { return asked.state != voterAnswered && asked.keyHash <= maxHash })
			c.failAttemptFor(running, &running.voters[late])
		case running.awaitedCount+running.acceptedCount == len(running.voters):
		case c.host.IsExpired(running.request):
			c.failAttempt(running, command.StatusExhausted, command.RefusalQueueFull, command.DeadlineMessage)
		case now >= running.resendAt:
			running.isResendDeferred = false
			c.sendPrepares(running)
		}
		return running.state == attemptEnded
	})
	for _, accepted := range retried {
		c.submitVotes(accepted, command.Votes{})
	}
}
