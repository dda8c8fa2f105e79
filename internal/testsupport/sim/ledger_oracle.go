package sim

// The oracle of a ledger run takes only the outcome of each payment from its first key's shard, and derives what every
// key must have from the legs. It checks after each entry, and in each snapshot:
//   - Atomicity: a key's balance, held amount and decided postings add up to its writes and the legs of the applied payments.
//   - Bounds: an account is within its bounds, a closed one is empty, and its amounts are those of its holds and postings.
//
// And for the entry itself:
//   - Exactly-once: an identity has one outcome, and a hold one closing.
//   - Rules: no leg joins two assets, and no payment applies to a key that was blocked or closed before it was sent.
//   - Final rejection: the posted balance alone justifies each stored rejection for a bound.
//   - History: each change of a key has a record with its legs.

import (
	"bytes"
	"maps"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
)

// ledgerKey is a key of a ledger run, with its state in the committed log.
type ledgerKey struct {
	*key
	// asset and bounds are those of its next CreateAccount.
	asset  string
	bounds command.AccountRules

	exists, hasText, isAccount bool
	version                    uint64
	// account has only Balance for a plain key.
	account command.Account
	// debitsRefusedAt and creditsRefusedAt are the timestamps since which a rule refuses them, or 0.
	debitsRefusedAt, creditsRefusedAt int64
}

type ledgerDelivery struct {
	paymentLink
	sequence uint64
}

// ledgerFollower is the part of the oracle that spans shards.
type ledgerFollower struct {
	// rejections has the reasons that the committed Prepares of each attempt gave.
	rejections map[command.AttemptID][]command.Reason
	deliveries map[ledgerDelivery]*ledgerPayment
}

// ledgerState is what one shard contributes to the sums of all keys.
type ledgerState struct {
	// expected has the effects of the shard's entries, on keys of any shard, and actual the balances and held amounts of its keys.
	expected, actual map[string]int64
	records          []kv.Record
}

func (c *cluster) findLedgerKey(name []byte) *ledgerKey {
	index := slices.IndexFunc(c.ledgerKeys, func(k *ledgerKey) bool { return bytes.Equal(k.name, name) })
	if index < 0 {
		return nil
	}
	return c.ledgerKeys[index]
}

func (c *cluster) findPaymentOf(origin *command.Origin) *ledgerPayment {
	named := command.Command{RequestID: origin.RequestID}
	if len(origin.IdempotencyKey) > 0 {
		requireNoError("digest an idempotency key", named.SetIdempotencyKey(string(origin.IdempotencyKey)))
	} else if origin.KeyDigest != (command.RequestID{}) {
		named.RequestID = origin.KeyDigest
	}
	found := c.ledgerPayments[named.RequestID]
	if found == nil {
		failf("history: no payment has the origin %+v", *origin)
	}
	return found
}

func (o *shardOracle) addExpected(key []byte, delta int64) {
	if o.ledger.expected == nil {
		o.ledger.expected = map[string]int64{}
	}
	o.ledger.expected[string(key)] += delta
}

// followLedgerEntry follows a committed entry of a ledger run that the store has applied, and has not refused for its check or its age.
func (o *shardOracle) followLedgerEntry(request *command.Command, result *command.Result) {
	c := o.cluster
	target := c.findLedgerKey(request.Key)
	switch subject := c.ledgerPayments[request.RequestID]; request.Kind {
	case command.Put, command.Add, command.Delete:
		if !target.isAccount {
			delta := o.readLedgerKey(target).account.Balance - target.account.Balance
			o.addExpected(target.name, delta)
			c.moneySupply += delta
		}
	case command.Transfer:
		o.followLedgerTransfer(subject, request, result)
	case command.Capture, command.Void, command.Resolve:
		o.followLedgerClosing(subject, request, result)
	case command.Prepare:
		o.followPrepare(target, request, result)
	case command.Finish:
		finish, err := command.DecodeFinish(request.Value)
		requireNoError("decode a finish", err)
		if result.Status == command.StatusOK && finish.Step != command.FinishAbort {
			subject = c.findPaymentOf(&finish.Context.Origin)
			subject.finishes = append(subject.finishes, keyFinish{string(request.Key), finish.Step.ClosesHold()})
		}
	case command.Credit:
		o.followLedgerCredit(target, request, result)
	case command.Refund:
		delivery := request.GetRefund().Delivery
		if delivery.Reason == command.ReasonReserved {
			if result.Status.IsDefinite() {
				failf("final rejection: a transfer from %s has an outcome, although only a reservation has refused its credit", request.Key)
			}
			break
		}
		o.followLedgerRefund(c.deliveries[ledgerDelivery{paymentLink{o.id, delivery.Peer}, delivery.Sequence}], delivery.Reason)
	}
	if request.Kind.NeedsShardCount() || request.Kind.IsPaymentStep() || request.Kind == command.CreateAccount {
		c.count("ledger entry: " + request.Kind.String() + ": " + command.GetCause(result.Status, result.Refusal))
	}
}

func (o *shardOracle) followLedgerTransfer(subject *ledgerPayment, request *command.Command, result *command.Result) {
	subject.followHold(request, result)
	switch {
	case result.Refusal == command.RefusalTransferPending:
		o.followLinkDebit(subject, subject.legs[0])
	case !result.Status.IsDefinite():
	case subject.hasOutcome:
		subject.recordOutcome(result.Reason)
	case result.Status == command.StatusOK:
		subject.recordOutcome(command.ReasonNone)
		o.applyLegs(subject, subject.legs, subject.isHold())
		if subject.isHold() {
			o.cluster.maybeRace(40, func() { o.cluster.sendLedgerFollowUp(subject, pick(o.cluster.random, command.Capture, command.Void)) })
		}
	default:
		subject.recordOutcome(result.Reason)
		o.checkStoredRejection(subject, request, result)
	}
}

func (p *ledgerPayment) recordOutcome(reason command.Reason) {
	if p.hasOutcome && p.reason != reason {
		failf("exactly-once: payment %v has the outcomes %v and %v", p.command.RequestID, p.reason, reason)
	}
	if !p.hasOutcome {
		p.key.shard.cluster.count("ledger outcome: " + reason.String())
	}
	p.hasOutcome = true
	p.reason = reason
	if reason == command.ReasonNone {
		p.committedAt = p.key.shard.cluster.takeTimestamp()
		p.checkNeverApplied()
	}
}

// applyLegs follows the commit point of a payment or a capture. The opening of a hold has only the rules of its payers.
func (o *shardOracle) applyLegs(subject *ledgerPayment, legs []command.Leg, isOpening bool) {
	c := o.cluster
	for _, leg := range legs {
		if leg.Amount == 0 {
			continue
		}
		payer := c.findLedgerKey(leg.From)
		subject.checkRefusedSince(payer, payer.debitsRefusedAt)
		if payer.key != subject.key {
			c.count("ledger: further payer")
		}
		if !isOpening {
			subject.checkPayee(leg)
			o.addExpected(leg.From, -leg.Amount)
			o.addExpected(leg.To, leg.Amount)
		}
	}
}

func (p *ledgerPayment) checkRefusedSince(party *ledgerKey, refusedAt int64) {
	if refusedAt != 0 && refusedAt < p.invokedAt {
		failf("rules: payment %v applies to %s, which was blocked or closed before its first send", p.command.RequestID, party.name)
	}
}

func (p *ledgerPayment) checkPayee(leg command.Leg) {
	c := p.key.shard.cluster
	payer, payee := c.findLedgerKey(leg.From), c.findLedgerKey(leg.To)
	p.checkRefusedSince(payee, payee.creditsRefusedAt)
	getAsset := func(k *ledgerKey) string {
		if k.isAccount {
			return k.account.Asset
		}
		return c.clusterMap.DefaultAsset
	}
	if getAsset(payer) != getAsset(payee) {
		failf("rules: payment %v moves %q from %s to %q of %s", p.command.RequestID, getAsset(payer), leg.From, getAsset(payee), leg.To)
	}
}

// checkStoredRejection requires that a rejection for a bound is the first key's own, or that of a committed Prepare.
func (o *shardOracle) checkStoredRejection(subject *ledgerPayment, request *command.Command, result *command.Result) {
	if result.Reason != command.ReasonBelowMinBalance && result.Reason != command.ReasonDestinationAboveMaxBalance && result.Reason != command.ReasonReserved {
		return
	}
	first := o.cluster.findLedgerKey(request.Key)
	balance, minBalance := first.account.Balance, request.Transfer.MinBalance
	for _, leg := range subject.legs {
		if bytes.Equal(leg.From, first.name) {
			balance -= leg.Amount
		}
	}
	isBelowOwnMinimum := first.isAccount && balance < first.account.Rules.MinBalance || (!first.isAccount || request.HasMinBalance()) && balance < minBalance
	votes := command.ReadVotes(new(codec.NewReader(request.Votes)))
	isJustified := result.Reason == command.ReasonBelowMinBalance && isBelowOwnMinimum || slices.Contains(o.cluster.rejections[votes.AttemptID], result.Reason)
	if !isJustified || result.Reason == command.ReasonReserved {
		failf("final rejection: payment %v is rejected with %v, which neither the balance of %s nor a Prepare justifies", subject.command.RequestID, result.Reason, first.name)
	}
}

func (o *shardOracle) followPrepare(target *ledgerKey, request *command.Command, result *command.Result) {
	prepare := command.ReadPrepare(new(codec.NewReader(request.Value)))
	if result.Status == command.StatusRejected {
		o.cluster.rejections[prepare.AttemptID] = append(o.cluster.rejections[prepare.AttemptID], result.Reason)
		o.cluster.count("ledger vote: " + result.Reason.String())
		target.checkRejection(result.Reason, prepare.Amount)
	} else if target.isAccount {
		o.cluster.maybeRace(8, func() { o.cluster.startKeyWrite(target) })
	} else {
		o.cluster.maybeRace(40, func() { o.cluster.startKeyWrite(target) })
	}
}

func (k *ledgerKey) checkRejection(reason command.Reason, amount int64) {
	state := &k.account
	if reason == command.ReasonBelowMinBalance && state.Balance-amount >= state.Rules.MinBalance ||
		reason == command.ReasonDestinationAboveMaxBalance && state.Balance+state.HeldAmount+amount <= state.Rules.MaxBalance {
		failf("final rejection: %s rejects %d with %v, and has %+v", k.name, amount, reason, *state)
	}
}

func (o *shardOracle) followLedgerClosing(subject *ledgerPayment, request *command.Command, result *command.Result) {
	write := request.GetResolvedWrite()
	switch {
	case result.Refusal == command.RefusalTransferPending && request.Kind == command.Capture:
		o.followLinkDebit(subject, subject.capturedLegs[0])
	case result.Status != command.StatusOK && result.Status != command.StatusRejected:
	case !write.Kind.IsClosing():
		if result.Reason != command.ReasonCanceled && !subject.hasOutcome {
			failf("exactly-once: a Resolve finds an outcome of payment %v, which has none", subject.command.RequestID)
		}
		subject.recordOutcome(result.Reason)
	case result.Reason == command.ReasonCanceled || result.Reason == command.ReasonHoldNotFound:
	case request.Kind == command.Capture && result.Status == command.StatusOK && !subject.isCaptured:
		subject.recordCapture()
		o.applyLegs(subject, subject.capturedLegs, false)
	default:
		if _, isOpen := o.store.GetPayments().FindHoldDeadline(&write); isOpen {
			failf("exactly-once: hold %v is still open after a %v gave %v", subject.command.RequestID, write.Kind, result.Reason)
		}
	}
}

func (p *ledgerPayment) recordCapture() {
	if p.isReturned {
		failf("exactly-once: hold %v is captured after its return was reported", p.command.RequestID)
	}
	p.checkCaptureTime(p.key.shard.cluster)
	p.isCaptured = true
	p.key.shard.cluster.count("ledger: hold captured")
}

func (o *shardOracle) followLinkDebit(subject *ledgerPayment, leg command.Leg) {
	if subject.linkPhase != phaseUnseen {
		return
	}
	if len(subject.legs) > 1 || o.cluster.findLedgerKey(leg.From).isAccount {
		failf("rules: a link debits payment %v, which has several legs or an account as its payer", subject.command.RequestID)
	}
	subject.linkPhase = phaseDebited
	o.addExpected(leg.From, -leg.Amount)
	o.cluster.maybeRace(20, func() { o.cluster.startKeyWrite(o.cluster.findLedgerKey(leg.From)) })
}

func (o *shardOracle) followLedgerCredit(target *ledgerKey, request *command.Command, result *command.Result) {
	_, origin := request.GetCreditOrigin()
	subject := o.cluster.findPaymentOf(&origin)
	delivery := request.Credit.Delivery
	if !result.Status.IsDefinite() || subject.linkPhase != phaseDebited {
		return
	}
	o.cluster.deliveries[ledgerDelivery{paymentLink{delivery.Peer, o.id}, delivery.Sequence}] = subject
	if result.Reason == command.ReasonReserved {
		o.cluster.count("ledger credit: reserved")
		return
	}
	if result.Status == command.StatusRejected {
		subject.linkPhase = phaseRefused
		target.checkRejection(result.Reason, request.Credit.Amount)
		return
	}
	subject.linkPhase = phaseCredited
	subject.checkPayee(subject.legs[0])
	o.addExpected(target.name, subject.getLinkAmount())
	if subject.isHold() {
		subject.recordCapture()
	} else {
		subject.recordOutcome(command.ReasonNone)
	}
}

func (p *ledgerPayment) getLinkAmount() int64 {
	if p.isHold() {
		return p.capturedLegs[0].Amount
	}
	return p.legs[0].Amount
}

func (o *shardOracle) followLedgerRefund(subject *ledgerPayment, reason command.Reason) {
	if subject.linkPhase != phaseRefused {
		return
	}
	subject.linkPhase = phaseRefunded
	o.addExpected(subject.key.name, subject.getLinkAmount())
	if !subject.isHold() {
		subject.recordOutcome(reason)
	}
}

// readLedgerKey returns a copy of k with its state in the store.
func (o *shardOracle) readLedgerKey(k *ledgerKey) *ledgerKey {
	read := *k
	value := o.readStore(command.Command{Kind: command.Get, Key: k.name})
	read.exists = value.Status == command.StatusOK
	read.hasText = string(value.Value) == textValue
	read.version = value.Version
	read.account = command.Account{}
	if read.exists {
		read.account.Balance = parseValue(value.Value)
	}
	found := o.readStore(command.Command{Kind: command.GetAccount, Key: k.name})
	read.isAccount = found.Status == command.StatusOK
	if read.isAccount {
		var err error
		read.account, err = found.GetAccount()
		requireNoError("decode an account", err)
	}
	return &read
}

func (o *shardOracle) readStore(read command.Command) (result command.Result) {
	o.store.Read(read.AppendTo(nil), command.HashKey(read.Key), &result)
	result.Value = slices.Clone(result.Value)
	return result
}

// checkLedger follows every committed entry of a ledger run. key is the one that the entry names.
func (o *shardOracle) checkLedger(key []byte, recordsBefore int) {
	c := o.cluster
	view := o.store.OpenView()
	o.ledger = o.ledger.readView(view)
	view.Release()
	if target := c.findLedgerKey(key); target != nil {
		previousBalance := target.account.Balance
		*target = *o.readLedgerKey(target)
		target.followRefusals(c.takeTimestamp())
		o.checkAccount(target)
		o.checkLedgerRecords(target, previousBalance, o.records[recordsBefore:])
	}
	var states []ledgerState
	for _, other := range c.shards {
		states = append(states, other.ledger)
	}
	c.checkAtomicity("the committed logs", states)
}

func (k *ledgerKey) followRefusals(timestamp int64) {
	follow := func(refusedAt *int64, isRefused bool) {
		if !isRefused {
			*refusedAt = 0
		} else if *refusedAt == 0 {
			*refusedAt = timestamp
		}
	}
	follow(&k.debitsRefusedAt, k.account.Rules.DebitsBlocked || k.account.Rules.Closed)
	follow(&k.creditsRefusedAt, k.account.Rules.CreditsBlocked || k.account.Rules.Closed)
}

func (o *shardOracle) checkAccount(k *ledgerKey) {
	state := &k.account
	if !k.isAccount {
		if state.Balance < k.bounds.MinBalance && k.bounds.MaxBalance == command.NoMaxBalance {
			failf("bounds: the plain key %s has the balance %d, below every min_balance", k.name, state.Balance)
		}
		return
	}
	var listedAmount, pendingCount int64
	arguments := command.ListHoldsArguments{Limit: 2}
	for isLast := false; !isLast; isLast = arguments.Cursor == nil {
		page, err := new(o.readStore(arguments.BuildCommand(k.name))).GetHoldPage()
		requireNoError("decode a page of holds", err)
		for _, open := range page.Holds {
			listedAmount += open.Amount
		}
		arguments.Cursor = page.NextCursor
	}
	for posting := range o.store.GetPayments().GetLedger().IteratePendingPostings {
		if bytes.Equal(posting.GetKey(), k.name) {
			pendingCount++
		}
	}
	isWithinBounds := state.Balance >= state.Rules.MinBalance && state.Balance+state.HeldAmount <= state.Rules.MaxBalance
	isEmpty := state.Balance == 0 && state.HeldAmount == 0 && pendingCount == 0
	hasOwnAmounts := state.HeldAmount == listedAmount && state.HeldAmount == o.ledger.actual[string(k.name)]-state.Balance &&
		state.PendingCount == pendingCount && (pendingCount > 0 || state.PendingDebits+state.PendingCredits == 0)
	if !isWithinBounds || state.Rules.Closed && !isEmpty || !hasOwnAmounts {
		failf("bounds: %s has %+v, holds of %d and %d pending postings", k.name, *state, listedAmount, pendingCount)
	}
}

// readView returns s with the keys and records of view. The result shares nothing that changes.
func (s ledgerState) readView(view *kv.View) ledgerState {
	read := ledgerState{expected: maps.Clone(s.expected), actual: map[string]int64{}}
	view.Range(func(key, value []byte, _ uint64) bool {
		read.actual[string(key)] += parseValue(value)
		return true
	})
	for record := range view.IterateHolds {
		read.actual[string(record.From)] += record.Amount
		read.records = append(read.records, kv.Record{Encoded: slices.Clone(record.Encoded)})
	}
	return read
}

// checkAtomicity compares the sums of each key in the states of all shards, and returns the sum of the decided postings.
func (c *cluster) checkAtomicity(source string, states []ledgerState) (transitAmount int64) {
	var join kv.PaymentJoin
	surpluses := map[string]int64{}
	for _, state := range states {
		for _, record := range state.records {
			join.AddRecord(record)
		}
		for _, k := range c.ledgerKeys {
			surpluses[string(k.name)] += state.actual[string(k.name)] - state.expected[string(k.name)]
		}
	}
	for key, amount := range join.IterateTransit {
		surpluses[string(key)] += amount
		transitAmount += amount
	}
	for _, k := range c.ledgerKeys {
		if surplus := surpluses[string(k.name)]; surplus != 0 {
			failf("atomicity of %s: %s has %d more than its writes and legs add up to", source, k.name, surplus)
		}
	}
	return transitAmount
}

// checkLedgerRecords checks the records of one entry, which has changed the balance of k from previousBalance.
func (o *shardOracle) checkLedgerRecords(k *ledgerKey, previousBalance int64, added []*loggedChange) {
	if !o.store.GetHistory().IsEnabled() {
		return
	}
	for _, record := range added {
		previousBalance += record.Delta
		if !record.Kind.IsPayment() || record.Kind == history.KindRefund {
			continue
		}
		subject := o.cluster.findPaymentOf(&record.Origin)
		legs := subject.legs
		if subject.isHold() && (record.Kind == history.KindCapture || record.Kind == history.KindTransferIn) {
			legs = subject.capturedLegs
		}
		actual := command.DecodeKeyLegs(record.Legs)
		if len(legs) == 1 {
			actual = []command.KeyLeg{{Counterparty: record.Counterparty, Amount: record.Amount}}
		}
		if !slices.EqualFunc(actual, selectKeyLegs(legs, k.name), isSameKeyLeg) || !bytes.Equal(record.Metadata, subject.command.Metadata) {
			failf("history: the record %+v of %s lacks the legs or the metadata of %+v", record.Record, k.name, subject.command)
		}
	}
	if previousBalance != k.account.Balance {
		failf("history: the records of %s end with the balance %d, expected %d", k.name, previousBalance, k.account.Balance)
	}
}

func selectKeyLegs(legs []command.Leg, key []byte) (selected []command.KeyLeg) {
	for index, leg := range legs {
		if bytes.Equal(leg.From, key) {
			selected = append(selected, command.KeyLeg{Index: index, Counterparty: leg.To, Amount: leg.Amount})
		} else if bytes.Equal(leg.To, key) && leg.Amount > 0 {
			selected = append(selected, command.KeyLeg{Index: index, Counterparty: leg.From, Amount: leg.Amount})
		}
	}
	return selected
}

func isSameKeyLeg(a, b command.KeyLeg) bool {
	return a.Index == b.Index && a.Amount == b.Amount && bytes.Equal(a.Counterparty, b.Counterparty)
}

// registerInternalRequest lets request, which a node sends to destination, pass the checks of routed requests.
func (c *cluster) registerInternalRequest(destination quorum.ShardID, request command.Command) {
	target := &key{name: request.Key, hash: command.HashKey(request.Key), shard: c.shards[destination]}
	sent := c.newCheckedOperation(target, request, func(*command.Result) {})
	c.routedWrites[string(sent.body)] = sent
}
