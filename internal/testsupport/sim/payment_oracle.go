package sim

// The oracle follows each payment through the committed logs of both its shards, and checks:
//   - Only a committed debit is sent, with a floor below which everything is committed as settled.
//   - A transfer is settled only after its credit, and refunded only after its refusal, and each happens once.
//   - Each credit proves its transfer, and no link stops, since no shard loses a committed entry.
//   - A link whose stall is logged takes no transfer until its next settlement.
//   - A Resolve moves no money, and no Capture or Void applies after its cancellation.
//   - A hold never expires before its timeout.
//   - After every entry each key agrees with the model, and the keys, holds and uncredited
//     transfers in the stores' snapshots sum to what Put, Delete and Add have created.

import (
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	paymentstate "bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
)

type paymentLink struct{ source, destination quorum.ShardID }

func (c *cluster) findDelivery(link paymentLink, sequence uint64) *payment {
	if sequence >= uint64(len(c.paymentsByLink[link])) {
		failf("delivery %d from shard %d to shard %d has no committed debit", sequence, link.source, link.destination)
	}
	return c.paymentsByLink[link][sequence]
}

// checkCredit returns the payment that credit delivers.
func (c *cluster) checkCredit(destination quorum.ShardID, credit *command.Command) *payment {
	link := paymentLink{credit.Credit.Delivery.Peer, destination}
	delivered := c.findDelivery(link, credit.Credit.Delivery.Sequence)
	if credit.Credit.Delivery.StampMs == 0 || credit.Credit.Amount != delivered.transitAmount || string(credit.Key) != string(delivered.to.name) {
		failf("payment %d is delivered as %d to %s, with stamp %d", delivered.command.Transfer.Amount, credit.Credit.Amount, credit.Key, credit.Credit.Delivery.StampMs)
	}
	if slices.ContainsFunc(c.paymentsByLink[link][:credit.Credit.Delivery.Floor], func(earlier *payment) bool { return !earlier.isSettled }) {
		failf("payment %d is delivered with floor %d, below which a transfer is unsettled", delivered.command.Transfer.Amount, credit.Credit.Delivery.Floor)
	}
	return delivered
}

// changeBalance applies one step of a payment to the model, as an Add that the linearizability check also sees.
func (c *cluster) changeBalance(target *key, delta, minBalance int64, createsKey bool, version uint64) (isApplied bool) {
	add := command.Command{Kind: command.Add, Add: command.AddArguments{Delta: delta, MinBalance: minBalance, Create: createsKey}}
	step := &operation{key: target, command: add, committedOutcome: target.applyWrite(&add, version), committedAt: c.takeTimestamp()}
	c.operations = append(c.operations, step)
	return step.committedOutcome.status == command.StatusOK
}

func (c *cluster) returnAmount(subject *payment, amount int64, version uint64) {
	if amount > 0 {
		c.changeBalance(subject.key, amount, math.MinInt64, true, version)
	}
}

func (c *cluster) enterPhase(subject *payment, phase paymentPhase) {
	subject.phase = phase
	c.count("payment " + string(phase))
}

func (c *cluster) startTransit(subject *payment, amount int64) {
	link := subject.getLink()
	if c.isLinkStalled[link] {
		failf("payment %d was debited on a stalled link", subject.command.Transfer.Amount)
	}
	subject.transitAmount, c.paymentsByLink[link] = amount, append(c.paymentsByLink[link], subject)
	if c.enterPhase(subject, phaseDebited); link.source != link.destination {
		c.count("transfer across shards")
	}
}

// applyPaymentCommand follows a committed entry that the store has applied.
func (o *shardOracle) applyPaymentCommand(request *command.Command, result *command.Result, version uint64) {
	c := o.cluster
	if request.Kind == command.Release || result.Reason == command.ReasonHoldExpired {
		o.followExpiries(request, version)
	}
	if count := o.store.Stats().Payments.StoppedLinkCount; count > 0 || request.Kind == command.Credit && result.Status == command.StatusReused {
		failf("the two ends of a link of shard %d disagree", o.id)
	}
	switch subject := c.paymentsByID[request.RequestID]; request.Kind {
	case command.Suspend:
		o.followSuspensions(request.Value)
	case command.Transfer:
		o.followTransfer(subject, result, version)
	case command.Resolve, command.Capture, command.Void:
		if request.Kind == command.Resolve && !request.ResolvedKind.IsClosing() {
			o.checkReuse(request, result, subject.committedAt != 0)
		}
		o.followClosing(subject, request, version)
	case command.Credit:
		if subject = c.checkCredit(o.id, request); subject.phase != phaseDebited {
			c.count("repeated credit in the log")
		} else if c.changeBalance(subject.to, request.Credit.Amount, math.MinInt64, false, version) {
			c.enterPhase(subject, phaseCredited)
		} else {
			c.enterPhase(subject, phaseRefused)
		}
	case command.Settle:
		for reader := codec.NewReader(request.Value); reader.Len() > 0; {
			delivery := command.ReadSettlement(&reader)
			subject = c.findDelivery(paymentLink{o.id, delivery.Peer}, delivery.Sequence)
			subject.requirePhase("settle", phaseCredited)
			c.settlePayment(subject)
		}
	case command.Refund:
		delivery := request.GetRefund().Delivery
		subject = c.findDelivery(paymentLink{o.id, delivery.Peer}, delivery.Sequence)
		if subject.requirePhase("refund", phaseRefused, phaseRefunded); !subject.isSettled {
			c.returnAmount(subject, subject.transitAmount, version)
			c.enterPhase(subject, phaseRefunded)
			c.settlePayment(subject)
		}
	}
	c.checkConservation()
}

func (p *payment) getLink() paymentLink { return paymentLink{p.key.shard.id, p.to.shard.id} }

func (c *cluster) settlePayment(subject *payment) {
	if !subject.isSettled {
		subject.isSettled, c.isLinkStalled[subject.getLink()] = true, false
	}
}

func (o *shardOracle) followSuspensions(suspensions []byte) {
	for reader := codec.NewReader(suspensions); reader.Len() > 0; {
		delivery, cause := command.ReadSuspension(&reader)
		if link := (paymentLink{o.id, delivery.Peer}); cause == command.SuspensionStalled && !o.cluster.findDelivery(link, delivery.Sequence).isSettled {
			o.cluster.isLinkStalled[link] = true
		}
	}
}

// isExpired lets the store accept a request ID in a gap of the horizon, unless it has expired before. The caller then requires the first outcome.
func (o *shardOracle) isExpired(write *command.Command) bool {
	if write.HasIdempotencyKey() || write.RequestID.UnixMilli() >= o.horizonMs {
		return false
	}
	if o.expiredIDs == nil {
		o.expiredIDs = map[command.RequestID]bool{}
	}
	if write.RequestID.UnixMilli() < o.gaplessHorizonMs || o.store.GetOutcomes().IsExpired(write.AppendTo(nil)) {
		o.expiredIDs[write.RequestID] = true
	}
	return o.expiredIDs[write.RequestID]
}

func (o *shardOracle) followTransfer(subject *payment, result *command.Result, version uint64) {
	if subject.phase != phaseUnseen || o.isExpired(&subject.command) {
		return
	}
	c := o.cluster
	if !subject.isHold() && c.isLinkStalled[subject.getLink()] && result.Refusal == command.RefusalDestinationUnavailable {
		c.count("transfer refused on a stalled link")
		return
	}
	subject.committedAt = c.takeTimestamp()
	subject.checkNeverApplied()
	switch {
	case !c.changeBalance(subject.key, -subject.command.Transfer.Amount, subject.command.Transfer.MinBalance, false, version):
		c.enterPhase(subject, phaseRejected)
	case subject.isHold():
		subject.heldAt = c.now
		c.enterPhase(subject, phaseHeld)
	default:
		c.startTransit(subject, subject.command.Transfer.Amount)
	}
}

func (o *shardOracle) followClosing(subject *payment, request *command.Command, version uint64) {
	switch c, amount := o.cluster, subject.command.Transfer.Amount; {
	case subject.phase == phaseUnseen:
		c.enterPhase(subject, phaseCanceled) // or its request ID has expired, which has the same effect
	case subject.phase != phaseHeld || slices.Contains(subject.canceledClosings, request.Kind):
	case request.ResolvedKind.IsClosing():
		subject.canceledClosings = append(subject.canceledClosings, request.ResolvedKind)
	case request.Kind == command.Void:
		c.returnAmount(subject, amount, version)
		c.enterPhase(subject, phaseVoided)
	case request.Kind == command.Capture && !c.isLinkStalled[subject.getLink()]:
		if request.Capture.Amount > 0 {
			amount = request.Capture.Amount
		}
		c.returnAmount(subject, subject.command.Transfer.Amount-amount, version)
		c.startTransit(subject, amount)
	}
}

// followExpiries lets the store decide when a hold expires, but not before its timeout.
func (o *shardOracle) followExpiries(request *command.Command, version uint64) {
	c, snapshot := o.cluster, o.store.OpenView()
	defer snapshot.Release()
	isHeld := map[int64]bool{}
	for record := range snapshot.IterateRecords {
		isHeld[record.Amount] = true
	}
	for _, subject := range c.payments {
		if subject.phase != phaseHeld || subject.key.shard != o || isHeld[subject.command.Transfer.Amount] {
			continue
		}
		if age := c.now - subject.startTime; age < time.Duration(subject.command.Transfer.HoldTimeoutMs)*millisecond || string(request.Key) != string(subject.key.name) {
			failf("payment %d expired after %v by an entry for %s; its timeout is %d ms", subject.command.Transfer.Amount, age, request.Key, subject.command.Transfer.HoldTimeoutMs)
		}
		c.returnAmount(subject, subject.command.Transfer.Amount, version)
		c.enterPhase(subject, phaseExpired)
	}
}

func (c *cluster) checkConservation() {
	snapshots := make([]*kv.View, len(c.shards))
	for id, oracle := range c.shards {
		snapshots[id] = oracle.store.OpenView()
		defer snapshots[id].Release()
	}
	var total int64
	balances := map[string]int64{}
	for id, snapshot := range snapshots {
		snapshot.Range(func(key, value []byte, _ uint64) bool {
			balances[string(key)] = parseValue(value)
			total += balances[string(key)]
			return true
		})
		for record := range snapshot.IterateRecords {
			total += record.Amount
		}
		for _, unsettled := range snapshot.Payments.GetTransfers() {
			if !slices.ContainsFunc(snapshots[unsettled.Destination].Payments.GetLinks(), func(link paymentstate.Link) bool {
				return int(link.Peer) == id && link.IsCredited(unsettled.Sequence)
			}) {
				total += unsettled.Amount
			}
		}
	}
	for _, checked := range c.keys {
		if actual, expected := balances[string(checked.name)], checked.getState().Value; actual != expected {
			failf("%s has balance %d, expected %d", checked.name, actual, expected)
		}
	}
	if total != c.moneySupply {
		failf("the balances, holds and transfers in transit sum to %d, expected %d", total, c.moneySupply)
	}
}
