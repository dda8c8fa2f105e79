package loadgen

import (
	"math"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// payment is the state of a transfer, or of a hold with its closing. The operation's call is that of the source.
type payment struct {
	// amount is the sum of the legs. It is 0 in any other operation, whose other fields are stale.
	amount int64
	// These have an element for each leg, and are reused. creditedAmounts is what each payee gets if the request in flight applies.
	legs            []command.Leg
	payees          []invocation
	creditedAmounts []int64
}

// drawPayment prepares a Transfer, and returns the index of its source.
func (o *operation) drawPayment(now time.Duration) (source int) {
	g, config, request := o.generator, o.generator.config, &o.request
	p := &o.payment
	if p.legs == nil {
		p.legs = make([]command.Leg, config.LegCount)
		p.payees = make([]invocation, config.LegCount)
		p.creditedAmounts = make([]int64, config.LegCount)
	}
	request.Transfer.MinBalance, request.Transfer.HoldTimeoutMs = minBalance, 0
	if config.PaymentPattern == FromPayroll {
		source, request.Transfer.MinBalance = config.KeyCount, math.MinInt64
	} else {
		source = o.drawAccount(g.writeRanks)
	}
	request.Key = config.appendKey(request.Key[:0], source)
	for index := range p.legs {
		payee := o.drawPayee(index, source)
		amount := 1 + o.random.Int64N(maxAccountDelta)
		p.legs[index] = command.Leg{From: request.Key, To: config.appendKey(p.legs[index].To[:0], payee), Amount: amount}
		p.payees[index] = g.ledger.beginInvocation(payee, now)
		p.creditedAmounts[index] = amount
		p.amount += amount
	}
	if err := request.SetLegs(p.legs); err != nil { // a key is too long
		g.abort(err)
	}
	if o.random.IntN(100) < config.HoldPercent {
		// The hold outlasts all attempts to close it, and returns its amount after an interrupted run.
		request.Transfer.HoldTimeoutMs = (config.Timeout + resolveTimeout + 2*attemptTimeout).Milliseconds()
	}
	return source
}

// drawPayee returns the index of the key that a leg pays, which is not source.
func (o *operation) drawPayee(legIndex, source int) int {
	config := o.generator.config
	if config.PaymentPattern == ToMerchant && legIndex == 0 || config.PaymentPattern == Checkout && legIndex <= 1 {
		return config.KeyCount + legIndex
	}
	for {
		payee := o.drawAccount(o.generator.writeRanks)
		if payee != source {
			return payee
		}
	}
}

// handlePayment takes the definite result of a Transfer, Capture or Void.
func (o *operation) handlePayment(result *command.Result) {
	ledger, request := o.generator.ledger, &o.request
	isTransfer := request.Kind == command.Transfer
	switch {
	case result.Status != command.StatusOK && isTransfer && result.Reason == command.ReasonBelowMinBalance:
		o.finish(result.Status.String())
		return
	case result.Status != command.StatusOK:
		ledger.reportViolation(o.call.index, "%v to %q was rejected with %v", request.Kind, o.payment.legs[min(result.GetFailedLegIndex(), len(o.payment.legs)-1)].To, result.Reason)
		o.finish(failureWrongAnswer)
		return
	case isTransfer:
		ledger.recordPayment(o.call, -o.payment.amount)
		if request.Transfer.HoldTimeoutMs != 0 {
			o.closeHold()
			return
		}
	}
	returnedAmount := o.payment.amount
	for index, credited := range o.payment.creditedAmounts {
		returnedAmount -= credited
		ledger.recordPayment(o.payment.payees[index], credited)
	}
	ledger.recordPayment(o.call, returnedAmount)
	o.finish("")
}

// closeHold captures 60% of the holds in whole and 20% in part, and voids the rest.
func (o *operation) closeHold() {
	ledger := o.generator.ledger
	o.call, o.isUnknown, o.request.Capture.Amount = ledger.beginInvocation(o.call.index, ledger.getTime()), false, 0
	o.request.Value = nil
	if o.generator.config.HasClosingTimeout && !o.isRecorded {
		if o.call.time > o.getDeadline() {
			o.record(o.call.time, failureTimeout)
		}
		o.intended = o.call.time
	}
	amounts := o.payment.creditedAmounts
	switch o.random.IntN(5) {
	case 0:
		clear(amounts)
		o.submit(command.Void)
	case 1:
		for index, amount := range amounts {
			amounts[index] = 1 + o.random.Int64N(amount)
		}
		_ = o.request.SetLegAmounts(amounts) // it fails only for a negative amount, or if all are 0
		fallthrough
	default:
		o.submit(command.Capture)
	}
}
