package sim

// A ledger run replaces the payments of payments.go by payments with legs among accounts and plain keys of their own.
// Amounts and bounds are small, so that reservations collide. ledger_oracle.go follows the committed logs, and this
// file checks every answer against that:
//   - An answer agrees with the payment's effect, which never changes afterwards.
//   - Once a caller has an outcome, every key of the payment shows it, and no later Lookup has an earlier state.

import (
	"fmt"
	"slices"
	"strconv"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// From firstExtendedSeed on, one seed in ledgerSeedInterval is a ledger run.
	ledgerSeedInterval, ledgerSeedOffset = 5, 2
	ledgerKeyCount, plainKeyCount        = 8, 2
	// The last key has otherAsset.
	defaultAsset, otherAsset = "A", "B"
	// textValue is no balance, so a credit to its key is deferred.
	textValue = "text"
)

func isLedgerSeed(seed uint64) bool {
	return seed >= firstExtendedSeed && seed%ledgerSeedInterval == ledgerSeedOffset
}

func (c *cluster) configureLedger(s *scenario) {
	s.ledgerInterval = pick(c.random, 10*millisecond, 30*millisecond)
	s.paymentInterval = 0
	s.options.MaxPaymentSteps = pick(c.random, 16, s.options.MaxPaymentSteps, s.options.MaxPaymentSteps)
	s.snapshotInterval = pick(c.random, 100*millisecond, 500*millisecond)
	s.dataShardCount = pick(c.random, 1, 2, 3, 3)
	s.settings.IdempotencyRetention = idempotencyRetention
	s.requestInterval = 100 * millisecond
	s.faultInterval = max(s.faultInterval, 100*millisecond)
}

// limitLinks gives every other ledger seed room for at most two links per shard.
func limitLinks(s *scenario, seed uint64) {
	ledgerIndex := int64(seed / ledgerSeedInterval)
	if ledgerIndex%2 == 1 {
		s.options.MaxLinkBytes = ledgerIndex % 3 * 300 * int64(s.dataShardCount)
	}
}

type ledgerWorkload struct {
	ledgerKeys     []*ledgerKey
	ledgerPayments map[command.RequestID]*ledgerPayment
	ledgerFollower
	// delayedStepCount counts the steps and their copies that are not yet sent.
	delayedStepCount int
}

// ledgerPayment is a Transfer, and what the committed logs have of it.
type ledgerPayment struct {
	*operation
	captureWindow
	legs []command.Leg
	// capturedLegs are those of every Capture of a hold.
	capturedLegs []command.Leg
	// reason is valid once hasOutcome is set. That of a link's transfer is set by its credit or its refund.
	hasOutcome bool
	reason     command.Reason
	// isCaptured is set once the money is decided or credited, and isReturned once a closing has ruled that out.
	isCaptured, isReturned bool
	reported               reportedState
	// linkPhase is phaseUnseen unless a link carries the transfer or the capture.
	linkPhase paymentPhase
	// finishes has the Finishes that are committed.
	finishes []keyFinish
}

// reportedState is what callers have learned of a payment.
type reportedState struct {
	// isEnded follows an outcome, except that of an applied hold, for which it follows the closing.
	isEnded bool
	// finalState is the first final answer of a Lookup, or command.StateExpired.
	finalState command.WriteState
}

type keyFinish struct {
	key        string
	closesHold bool
}

func (p *ledgerPayment) isHold() bool { return p.command.Transfer.HoldTimeoutMs > 0 }

func (c *cluster) startLedgerClients() {
	if c.ledgerInterval == 0 {
		return
	}
	c.ledgerPayments = map[command.RequestID]*ledgerPayment{}
	c.ledgerFollower = ledgerFollower{rejections: map[command.AttemptID][]command.Reason{}, deliveries: map[ledgerDelivery]*ledgerPayment{}}
	for index := range ledgerKeyCount {
		added := &ledgerKey{key: c.buildKey(fmt.Sprint("ledger", index), c.shards[1+index%c.dataShardCount]), asset: defaultAsset}
		added.bounds = command.AccountRules{MinBalance: -4, MaxBalance: command.NoMaxBalance}
		if index >= plainKeyCount {
			added.bounds = command.AccountRules{MinBalance: pick[int64](c.random, 0, -10, -40, -40), MaxBalance: pick[int64](c.random, 10, 40)}
		}
		c.ledgerKeys = append(c.ledgerKeys, added)
	}
	c.ledgerKeys[ledgerKeyCount-1].asset = pick(c.random, defaultAsset, otherAsset)
	c.scheduleLedgerOperation()
	c.scheduleSnapshot()
}

func (c *cluster) scheduleLedgerOperation() {
	c.schedule(c.drawDuration(2*c.ledgerInterval), func() {
		if c.areClientsStopped {
			return
		}
		if !slices.ContainsFunc(c.shards[1:], func(o *shardOracle) bool { return o.store.GetVersion() < protocol.Version6 }) {
			c.startLedgerOperation()
		}
		c.scheduleLedgerOperation()
	})
}

func (c *cluster) startLedgerOperation() {
	if c.clusterMap.DefaultAsset == "" && c.drawPercent(20) {
		c.changeSetting("default_asset", defaultAsset)
	}
	for index, target := range c.ledgerKeys {
		switch {
		case target.exists || !c.drawPercent(25):
		case index < plainKeyCount:
			c.sendLedgerWrite(target, buildOverwrite(strconv.Itoa(c.random.IntN(12))))
		default:
			c.sendLedgerWrite(target, target.buildCreateAccount(0))
		}
	}
	if c.drawPercent(15) {
		c.startKeyWrite(pick(c.random, c.ledgerKeys...))
	} else {
		c.startLedgerPayment()
	}
}

func buildOverwrite(value string) command.Command {
	return command.Command{Kind: command.Put, Value: []byte(value), Condition: command.Condition{Overwrite: true}}
}

func (k *ledgerKey) buildCreateAccount(expectedVersion uint64) command.Command {
	rules := command.RuleChanges{MinBalance: &k.bounds.MinBalance, MaxBalance: &k.bounds.MaxBalance}
	return command.CreateAccountArguments{Asset: k.asset, Rules: rules, ExpectedVersion: expectedVersion}.BuildCommand(nil)
}

// startKeyWrite mostly changes the values of plain keys and the rules of accounts, and sometimes tries the reverse.
func (c *cluster) startKeyWrite(target *ledgerKey) {
	isPlain := slices.Index(c.ledgerKeys, target) < plainKeyCount
	var write command.Command
	switch {
	case isPlain && c.drawPercent(10):
		target.asset = pick(c.random, defaultAsset, defaultAsset, otherAsset)
		write = target.buildCreateAccount(target.version)
		if c.drawPercent(50) {
			arguments := write.GetCreateAccount()
			arguments.ExpectedVersion = 0
			arguments.Convert = true
			write = arguments.BuildCommand(nil)
		}
	case isPlain && !target.isAccount || target.isAccount && c.drawPercent(10):
		add := command.Command{Kind: command.Add, Add: command.AddArguments{Delta: -c.random.Int64N(8), MaxBalance: command.NoMaxBalance}}
		remove := command.Command{Kind: command.Delete, Condition: command.Condition{Overwrite: true}}
		put := buildOverwrite(strconv.Itoa(c.random.IntN(12)))
		write = pick(c.random, add, remove, put, put, put, buildOverwrite(textValue))
	default:
		rules := command.RuleChanges{DebitsBlocked: new(c.drawPercent(10)), CreditsBlocked: new(c.drawPercent(10)), Closed: new(false)}
		if c.drawPercent(30) {
			rules = command.RuleChanges{Closed: new(true)}
		}
		write = command.UpdateAccountArguments{Rules: rules}.BuildCommand(nil)
	}
	c.sendLedgerWrite(target, write)
}

// maybeRace sometimes starts an operation at once, so that it meets a payment between two of its steps.
func (c *cluster) maybeRace(percent int, start func()) {
	if c.isInjecting && c.drawPercent(percent) {
		c.schedule(0, start)
	}
}

func (c *cluster) drawLedgerRequestID() command.RequestID {
	return command.BuildRequestID(c.readClientClockMs(), 2, uint64(c.takeTimestamp()))
}

func (c *cluster) sendLedgerWrite(target *ledgerKey, write command.Command) {
	write.RequestID = c.drawLedgerRequestID()
	c.sendOperation(c.newCheckedOperation(target.key, write, func(*command.Result) {}))
}

// drawLegs returns legs in which no key both pays and receives.
func (c *cluster) drawLegs() (legs []command.Leg) {
	order := c.random.Perm(ledgerKeyCount)
	payerCount := pick(c.random, 1, 1, 2, 3)
	if !c.drawPercent(10) { // a plain key is rejected as a further payer
		slices.SortStableFunc(order[1:], func(a, b int) int { return min(b, plainKeyCount) - min(a, plainKeyCount) })
		payees := order[payerCount:]
		c.random.Shuffle(len(payees), func(a, b int) { payees[a], payees[b] = payees[b], payees[a] })
	}
	for index := range pick(c.random, 1, 1, 2, 2, 3, 5) {
		from, to := c.ledgerKeys[order[index%payerCount]], c.ledgerKeys[order[payerCount+c.random.IntN(3)]]
		legs = append(legs, command.Leg{From: from.name, To: to.name, Amount: 1 + c.random.Int64N(4)})
	}
	return legs
}

func (c *cluster) startLedgerPayment() {
	started := &ledgerPayment{legs: c.drawLegs()}
	started.capturedLegs = slices.Clone(started.legs)
	if c.drawPercent(60) {
		for index := range started.capturedLegs {
			started.capturedLegs[index].Amount = c.random.Int64N(started.legs[index].Amount + 1)
		}
		pick(c.random, &started.capturedLegs[0], &started.capturedLegs[len(started.legs)-1]).Amount = 1
	}
	transfer := command.Command{Kind: command.Transfer, RequestID: c.drawLedgerRequestID()}
	requireNoError("set the legs", transfer.SetLegs(started.legs))
	transfer.Transfer.HoldTimeoutMs = pick[int64](c.random, 0, 0, 0, 100, 1000, 2000)
	if c.drawPercent(15) {
		transfer.SetMinBalance(pick[int64](c.random, 0, -4))
	}
	first := c.findLedgerKey(transfer.Key)
	c.drawIdentity(&transfer, first.key)
	c.drawMetadata(&transfer, first.key)
	started.operation = c.newCheckedOperation(first.key, transfer, started.checkTransferAnswer)
	c.ledgerPayments[transfer.RequestID] = started
	c.registerIdentity(started.operation)
	c.sendOperation(started.operation)
	followUps := []command.Kind{command.Resolve, command.Lookup, command.Transfer}
	if started.isHold() {
		followUps = append(followUps, command.Capture, command.Capture, command.Capture, command.Void)
	}
	for _, kind := range followUps {
		if c.drawPercent(30) {
			c.schedule(c.drawDuration(pick(c.random, 20*millisecond, 100*millisecond, 300*millisecond, lateResendDelay)), func() {
				if !c.areClientsStopped {
					c.sendLedgerFollowUp(started, kind)
				}
			})
		}
	}
}

func (c *cluster) sendLedgerFollowUp(subject *ledgerPayment, kind command.Kind) {
	switch kind {
	case command.Transfer:
		// A router may still report that its write never takes effect.
		if subject.hasOutcome || subject.attemptCount > 0 {
			c.sendOperationDirectly(subject.operation)
		}
	case command.Resolve:
		c.sendOperation(c.buildLedgerResolve(subject))
	case command.Lookup:
		hadOutcome, earlier := subject.hasOutcome, subject.reported
		lookup := c.newCheckedOperation(subject.key, subject.command.BuildLookup(), func(result *command.Result) {
			subject.checkLookupAnswer(result.GetLookupAnswer(), hadOutcome)
			subject.checkLookupOrder(result.GetLookupAnswer().State, earlier)
		})
		c.sendWithRetries(lookup, pick(c.random, c.nodes...))
	default:
		c.sendOperation(c.buildLedgerClosing(subject, kind))
	}
}

func (c *cluster) buildLedgerResolve(subject *ledgerPayment) *operation {
	return c.newCheckedOperation(subject.key, subject.command.BuildResolve(), subject.checkTransferAnswer)
}

func (c *cluster) buildLedgerClosing(subject *ledgerPayment, kind command.Kind) *operation {
	subject.noteClosing(c, kind)
	hold := &subject.command
	closing := command.Command{Kind: kind, RequestID: hold.RequestID, Flags: hold.Flags & command.FlagIdempotencyKey, FirstSentMs: hold.FirstSentMs}
	var amounts []int64
	isWhole := true
	for index, leg := range subject.capturedLegs {
		amounts = append(amounts, leg.Amount)
		isWhole = isWhole && leg.Amount == subject.legs[index].Amount
	}
	if kind == command.Capture && (!isWhole || c.drawPercent(50)) { // all amounts and none are the same request
		requireNoError("set the leg amounts", closing.SetLegAmounts(amounts))
	}
	if c.drawPercent(10) {
		closing = closing.BuildResolve()
	}
	return c.newCheckedOperation(subject.key, closing, func(result *command.Result) { subject.checkClosingAnswer(kind, result) })
}

// checkTransferAnswer checks the answer to the Transfer or to a Resolve of it.
func (p *ledgerPayment) checkTransferAnswer(result *command.Result) {
	p.key.shard.cluster.count("ledger answer: " + result.GetResolveOutcome())
	if result.Status != command.StatusNotFound {
		p.requireOutcome(result.Reason)
	}
}

func (p *ledgerPayment) requireOutcome(reason command.Reason) {
	if !p.hasOutcome || p.reason != reason {
		failf("exactly-once: payment %v was answered with %v; the logs have the outcome %v: %t", p.command.RequestID, reason, p.reason, p.hasOutcome)
	}
	p.reported.isEnded = p.reported.isEnded || reason != command.ReasonNone || !p.isHold()
	switch {
	case reason != command.ReasonNone:
	case p.isHold():
		p.requireFinishes(p.legs, false, false)
	case p.linkPhase == phaseUnseen:
		p.requireFinishes(p.legs, false, true)
	}
}

// requireFinishes requires that the further payers of legs, and with hasPayees those too, show the payment.
func (p *ledgerPayment) requireFinishes(legs []command.Leg, closesHold, hasPayees bool) {
	for _, leg := range legs {
		isPayerDone := string(leg.From) == string(p.key.name) || slices.Contains(p.finishes, keyFinish{string(leg.From), closesHold})
		isPayeeDone := !hasPayees || leg.Amount == 0 || slices.Contains(p.finishes, keyFinish{string(leg.To), false})
		if !isPayerDone || !isPayeeDone {
			failf("visibility: payment %v is answered, and %s or %s does not show it", p.command.RequestID, leg.From, leg.To)
		}
	}
}

func (p *ledgerPayment) checkClosingAnswer(kind command.Kind, result *command.Result) {
	p.key.shard.cluster.count(fmt.Sprint("ledger answer to ", kind, ": ", result.Reason))
	switch {
	case result.Status == command.StatusNotFound || result.Reason == command.ReasonCanceled:
	case result.Reason == command.ReasonHoldNotFound:
		if p.hasOutcome && p.reason == command.ReasonNone {
			failf("exactly-once: the applied hold %v is not found", p.command.RequestID)
		}
	default:
		p.requireClosing(result.Status == command.StatusOK && kind == command.Capture || result.Reason == command.ReasonHoldCaptured)
	}
}

func (p *ledgerPayment) requireClosing(isCaptured bool) {
	if p.isCaptured != isCaptured {
		failf("exactly-once: hold %v was answered as captured: %t; the logs have %t", p.command.RequestID, isCaptured, p.isCaptured)
	}
	p.isReturned, p.reported.isEnded = !isCaptured, true
	if p.linkPhase == phaseUnseen {
		p.requireFinishes(p.capturedLegs, true, isCaptured)
	}
}

// checkLookupAnswer checks the answer to a Lookup that began after the payment had an outcome, if hadOutcome is set.
func (p *ledgerPayment) checkLookupAnswer(answer command.LookupAnswer, hadOutcome bool) {
	p.key.shard.cluster.count("ledger lookup: " + answer.State.String())
	switch answer.State {
	case command.StateApplied, command.StateHeld, command.StateRejected:
		p.requireOutcome(answer.Reason)
	case command.StateCaptured, command.StateVoided, command.StateHoldExpired:
		p.requireClosing(answer.State == command.StateCaptured)
	case command.StateRefundDeferred:
		if p.isHold() {
			p.requireClosing(false)
		} else {
			p.requireOutcome(answer.Reason)
		}
	case command.StateNotFound:
		if hadOutcome {
			failf("exactly-once: a Lookup does not find payment %v, which had an outcome", p.command.RequestID)
		}
	}
}

// checkLookupOrder checks the state from a Lookup that began after callers had learned earlier.
func (p *ledgerPayment) checkLookupOrder(state command.WriteState, earlier reportedState) {
	isOpen := state == command.StateNotFound || state == command.StatePending || state == command.StateHeld
	switch {
	case state == command.StateExpired:
	case isOpen && earlier.isEnded || earlier.finalState != command.StateExpired && state != earlier.finalState:
		failf("order: a Lookup of payment %v has the state %v after callers had learned %+v", p.command.RequestID, state, earlier)
	case isOpen || state == command.StateRefundDeferred:
	case state == command.StateApplied && p.isHold():
		failf("order: the hold %v has the state of a payment without a hold", p.command.RequestID)
	case state != command.StateApplied && state != command.StateCaptured && p.hasDeferredRefund():
		failf("order: payment %v has the state %v, and its money has not returned", p.command.RequestID, state)
	default:
		p.reported.finalState = state
	}
}

func (p *ledgerPayment) hasDeferredRefund() bool {
	list := command.ListHoldsArguments{Limit: command.MaxListedHolds}.BuildCommand(p.key.name)
	page, err := new(p.key.shard.readStore(list)).GetHoldPage()
	requireNoError("decode a page of holds", err)
	return slices.ContainsFunc(page.Holds, func(open command.OpenHold) bool {
		return open.IsDeferredRefund && open.HasIdentityOf(&p.command)
	})
}

// findUnfinishedLedgerWork describes money that is in no balance yet. It repairs the keys that defer a credit.
func (c *cluster) findUnfinishedLedgerWork() string {
	if c.ledgerInterval == 0 {
		return ""
	}
	for _, target := range c.ledgerKeys {
		if target.hasText && c.drawPercent(10) {
			write := buildOverwrite("0")
			write.RequestID = c.drawLedgerRequestID()
			c.sendAttempt(c.newCheckedOperation(target.key, write, func(*command.Result) {}), pick(c.random, c.nodes...), func(*command.Result) {})
		}
	}
	for _, o := range c.shards {
		stats := o.store.Stats().Payments
		if stats.HoldCount+stats.HeldAmount+stats.TransitCount+stats.DecisionCount+stats.PendingPostingCount > 0 {
			return fmt.Sprintf("completion: shard %d still has %+v", o.id, stats)
		}
	}
	if c.delayedStepCount > 0 {
		return "steps of payments are still delayed"
	}
	return ""
}
