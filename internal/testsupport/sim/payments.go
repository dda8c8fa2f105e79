package sim

// Payments run on the keys of the other clients, which meanwhile read, overwrite and delete them.
// payment_oracle.go follows them through the committed logs, and this file checks every answer against that.

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// creditTimeout is shorter than that of package node, so that credits time out within a run.
	creditTimeout = 2 * time.Second
	// idempotencyRetention outlasts a run, so that nothing is forgotten.
	idempotencyRetention = time.Hour
)

type paymentPhase string

const (
	phaseUnseen   paymentPhase = ""
	phaseCanceled paymentPhase = "canceled"
	phaseRejected paymentPhase = "rejected"
	phaseHeld     paymentPhase = "held"
	phaseVoided   paymentPhase = "voided"
	phaseExpired  paymentPhase = "expired"
	phaseDebited  paymentPhase = "debited"
	phaseCredited paymentPhase = "credited"
	phaseRefused  paymentPhase = "refused"
	phaseRefunded paymentPhase = "refunded"
)

// payment is a Transfer, and its state in the committed logs. Its amount is unique in the run.
type payment struct {
	*operation
	captureWindow
	to *key
	// heldAt is when a hold was committed.
	startTime, heldAt time.Duration
	// holdAppendedAt is when its entry was first seen in a log.
	holdAppendedAt time.Duration
	phase          paymentPhase
	// captureAmount is that of every Capture of a hold, and transitAmount what is or was in transit.
	captureAmount, transitAmount int64
	isSettled                    bool
	// canceledClosings are the kinds that a Resolve has canceled while the hold was open.
	canceledClosings []command.Kind
}

func (p *payment) isHold() bool { return p.command.Transfer.HoldTimeoutMs > 0 }

type paymentWorkload struct {
	payments       []*payment
	paymentsByID   map[command.RequestID]*payment
	paymentsByLink map[paymentLink][]*payment
	isLinkStalled  map[paymentLink]bool
	// moneySupply is the sum of the changes that Put, Delete and Add have made.
	moneySupply int64
	// areCreditsRefused stalls every link while the shards themselves serve.
	areCreditsRefused bool
}

func (c *cluster) startPaymentClients() {
	c.paymentsByID, c.paymentsByLink, c.isLinkStalled = map[command.RequestID]*payment{}, map[paymentLink][]*payment{}, map[paymentLink]bool{}
	if c.paymentInterval > 0 {
		c.schedulePayment()
		c.scheduleSnapshot()
	}
}

func (c *cluster) schedulePayment() {
	c.schedule(c.drawDuration(2*c.paymentInterval), func() {
		if !c.areClientsStopped {
			c.startPayment()
			c.schedulePayment()
		}
	})
}

func (c *cluster) startPayment() {
	indexes, amount := c.random.Perm(c.keyCount), int64(len(c.payments)+1)
	started := &payment{to: c.keys[indexes[1]], startTime: c.now, captureAmount: pick(c.random, 0, (amount+1)/2)}
	transfer := command.Command{
		Kind: command.Transfer, RequestID: command.BuildRequestID(c.readClientClockMs(), 1, uint64(amount)),
		Transfer: command.TransferArguments{
			Destination:   started.to.name,
			Amount:        amount,
			MinBalance:    pick[int64](c.random, 0, -1e9, -1e9),
			HoldTimeoutMs: pick[int64](c.random, 0, 0, 0, 100, 1000),
		},
	}
	c.drawIdentity(&transfer, c.keys[indexes[0]])
	c.drawMetadata(&transfer, c.keys[indexes[0]])
	started.operation = c.newCheckedOperation(c.keys[indexes[0]], transfer, started.checkTransferAnswer)
	c.payments, c.paymentsByID[transfer.RequestID] = append(c.payments, started), started
	c.trackIdentity(started.operation)
	c.sendOperation(started.operation)
	followUps := []command.Kind{command.Resolve}
	if started.isHold() {
		followUps = append(followUps, command.Capture, command.Capture, command.Void)
	}
	for _, kind := range followUps {
		if c.drawPercent(35) {
			c.schedule(c.drawDuration(pick(c.random, 5*millisecond, 300*millisecond)), func() {
				if !c.areClientsStopped {
					c.sendOperation(c.buildFollowUp(started, kind))
				}
			})
		}
	}
}

func (c *cluster) buildFollowUp(subject *payment, kind command.Kind) *operation {
	subject.noteClosing(c, kind)
	request := command.Command{Kind: kind, RequestID: subject.command.RequestID, Flags: subject.command.Flags}
	if !c.drawPercent(c.undatedPercent) {
		request.FirstSentMs = subject.command.FirstSentMs
	}
	check := subject.checkTransferAnswer
	if kind != command.Resolve {
		request.Capture.Amount, check = subject.captureAmount, func(result *command.Result) { subject.checkClosingAnswer(kind, result) }
	}
	if kind == command.Capture && request.Capture.Amount == 0 {
		request.Capture.Amount = pick(c.random, 0, subject.command.Transfer.Amount) // the two are the same request
	}
	if kind == command.Resolve {
		request = c.buildResolve(subject.key, subject.command)
	} else if subject.key.resolvesWrites() && c.drawPercent(25) {
		request = request.BuildResolve()
		check = func(result *command.Result) { subject.checkResolvedClosing(kind, result) }
	}
	return c.newCheckedOperation(subject.key, request, check)
}

// newCheckedOperation returns an operation that the key model does not cover. checkAnswer sees its definite results.
func (c *cluster) newCheckedOperation(target *key, request command.Command, checkAnswer func(*command.Result)) *operation {
	request.Key, request.ShardCount = target.name, uint32(c.dataShardCount)
	return &operation{key: target, command: request, body: request.AppendTo(nil), invokedAt: c.takeTimestamp(), checkAnswer: checkAnswer}
}

func (c *cluster) sendOperation(sent *operation) {
	if c.drawPercent(70) && len(c.routers) > 0 {
		c.callWithResends(pick(c.random, c.routers...), sent)
	} else {
		c.sendWithRetries(sent, pick(c.random, c.nodes...))
	}
}

func (p *payment) requirePhase(answer string, allowed ...paymentPhase) {
	if !slices.Contains(allowed, p.phase) {
		failf("payment %d got the answer %q in phase %q, expected one of %q", p.command.Transfer.Amount, answer, p.phase, allowed)
	}
}

// checkTransferAnswer checks the answer to the Transfer or to a Resolve of it.
func (p *payment) checkTransferAnswer(result *command.Result) {
	switch answer := result.Reason.String(); {
	case result.Status == command.StatusOK && p.isHold():
		p.requirePhase("applied", phaseHeld, phaseVoided, phaseExpired, phaseDebited, phaseCredited, phaseRefused, phaseRefunded)
	case result.Status == command.StatusOK:
		p.requirePhase("applied", phaseCredited)
	case result.Reason == command.ReasonCanceled:
		p.requirePhase(answer, phaseCanceled)
	case result.Reason == command.ReasonPending && !p.isHold():
		p.requirePhase(answer, phaseDebited, phaseCredited, phaseRefused, phaseRefunded)
	case result.Reason == command.ReasonDestinationNotFound && !p.isHold():
		p.requirePhase(answer, phaseRefunded)
	case result.Reason == command.ReasonExpired && !p.command.HasIdempotencyKey() && p.command.RequestID.UnixMilli() < p.key.shard.horizonMs:
	case result.Reason == command.ReasonExpired && slices.Contains(p.resolvedOutcomes, "expired"):
	case result.Reason == command.ReasonNotFound || result.Reason == command.ReasonBelowMinBalance:
		p.requirePhase(answer, phaseRejected)
	default:
		p.requirePhase(answer)
	}
}

// checkResolvedClosing checks the answer to the Resolve of a Capture or a Void.
func (p *payment) checkResolvedClosing(kind command.Kind, result *command.Result) {
	p.key.shard.cluster.count(fmt.Sprint("resolved ", kind, ": ", result.Reason))
	switch result.Reason {
	case command.ReasonPending:
		p.requirePhase("pending", phaseDebited, phaseCredited, phaseRefused, phaseRefunded)
	case command.ReasonExpired:
		p.checkTransferAnswer(result)
	default:
		p.checkClosingAnswer(kind, result)
	}
}

func (p *payment) checkClosingAnswer(kind command.Kind, result *command.Result) {
	if result.Reason == command.ReasonCanceled && slices.Contains(p.canceledClosings, kind) {
		p.key.shard.cluster.count(fmt.Sprint(kind, ": canceled"))
		return
	}
	allowed := map[command.Reason][]paymentPhase{
		command.ReasonNone:                {phaseCredited},
		command.ReasonDestinationNotFound: {phaseRefunded},
		command.ReasonHoldVoided:          {phaseVoided},
		command.ReasonHoldExpired:         {phaseExpired},
		command.ReasonHoldCaptured:        {phaseCredited},
		command.ReasonHoldNotFound:        {phaseCanceled, phaseRejected},
	}[result.Reason]
	if kind == command.Void && result.Status == command.StatusOK {
		allowed = []paymentPhase{phaseVoided}
	}
	p.key.shard.cluster.count(fmt.Sprint(kind, ": ", result.Reason))
	p.requirePhase(fmt.Sprint(kind, ": ", result.Reason), allowed...)
}

// expectCredit checks a credit that is about to be sent, and registers the check of its answers.
func (c *cluster) expectCredit(destination quorum.ShardID, request command.Command) {
	delivered := c.checkCredit(destination, &request)
	sent := c.newCheckedOperation(delivered.to, request, func(result *command.Result) {
		if result.Status == command.StatusOK {
			delivered.requirePhase("credit: applied", phaseCredited)
		} else {
			delivered.requirePhase("credit: refused", phaseRefused, phaseRefunded)
		}
	})
	c.routedWrites[string(sent.body)] = sent
}

// findUnfinishedPayment describes a payment whose money has not arrived in a key.
func (c *cluster) findUnfinishedPayment() string {
	for _, checked := range c.payments {
		if checked.phase == phaseHeld || checked.transitAmount > 0 && !checked.isSettled {
			return fmt.Sprintf("payment %d is still %s", checked.command.Transfer.Amount, checked.phase)
		}
	}
	return ""
}
