package loadgen

import (
	"math"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// payment is the state of a transfer, or of a hold with its closing. The operation's call is that of the source.
type payment struct {
	// amount is 0 in any other operation.
	amount      int64
	destination invocation
}

// drawPayment prepares a Transfer, except for its Key, and returns the index of its source.
func (o *operation) drawPayment(now time.Duration) (source int) {
	g, config, request := o.generator, o.generator.config, &o.request
	source, destination := o.drawAccount(g.writeRanks), config.KeyCount
	request.Transfer.MinBalance, request.Transfer.HoldTimeoutMs = minBalance, 0
	switch config.PaymentPattern {
	case AmongAccounts:
		for destination = source; destination == source; {
			destination = o.drawAccount(g.writeRanks)
		}
	case FromPayroll:
		source, destination, request.Transfer.MinBalance = destination, source, math.MinInt64
	}
	o.payment = payment{1 + o.random.Int64N(maxAccountDelta), g.ledger.beginInvocation(destination, now)}
	request.Transfer.Amount, request.Transfer.Destination = o.payment.amount, config.appendKey(request.Transfer.Destination[:0], destination)
	if o.random.IntN(100) < config.HoldPercent {
		// The hold outlasts all attempts to close it, and returns its amount after an interrupted run.
		request.Transfer.HoldTimeoutMs = (config.Timeout + resolveTimeout + 2*attemptTimeout).Milliseconds()
	}
	return source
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
		ledger.reportViolation(o.call.index, "%v to %q was rejected with %v", request.Kind, request.Transfer.Destination, result.Reason)
		o.finish(failureWrongAnswer)
		return
	case isTransfer:
		ledger.recordPayment(o.call, -o.payment.amount)
		if request.Transfer.HoldTimeoutMs != 0 {
			o.closeHold()
			return
		}
	}
	credited := o.payment.amount
	if request.Kind == command.Void {
		credited = 0
	} else if request.Kind == command.Capture && request.Capture.Amount != 0 {
		credited = request.Capture.Amount
	}
	ledger.recordPayment(o.call, o.payment.amount-credited)
	ledger.recordPayment(o.payment.destination, credited)
	o.finish("")
}

// closeHold captures 60% of the holds in whole and 20% in part, and voids the rest.
func (o *operation) closeHold() {
	ledger := o.generator.ledger
	o.call, o.isUnknown, o.request.Capture.Amount = ledger.beginInvocation(o.call.index, ledger.getTime()), false, 0
	switch o.random.IntN(5) {
	case 0:
		o.submit(command.Void)
	case 1:
		o.request.Capture.Amount = 1 + o.random.Int64N(o.payment.amount)
		fallthrough
	default:
		o.submit(command.Capture)
	}
}
