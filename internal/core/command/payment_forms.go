package command

// Every interface converts the fields of payments and accounts here, so that all give the same command and the same error.

import (
	"errors"
)

// SetPayment completes a Transfer from the fields from, to and amount, or from legs. minBalance is nil if the caller gave none.
func (c *Command) SetPayment(single Leg, legs []Leg, minBalance *int64) error {
	if minBalance != nil {
		c.SetMinBalance(*minBalance)
	}
	if len(legs) == 0 {
		c.Key = single.From
		c.Transfer.Destination = single.To
		c.Transfer.Amount = single.Amount
		return nil
	}
	if len(single.From) > 0 || len(single.To) > 0 || single.Amount != 0 {
		return errors.New("legs is set together with from, to or amount; expected one of the two forms")
	}
	return c.SetLegs(legs)
}

// SetCapturedAmounts completes a Capture from the fields amount, leg_amounts and capture_all, of which exactly one must be set.
func (c *Command) SetCapturedAmounts(amount *int64, legAmounts []int64, capturesAll bool) error {
	if len(legAmounts) == 0 {
		return c.SetCaptureAmount(amount, capturesAll)
	}
	if amount != nil || capturesAll {
		return errors.New("leg_amounts is set together with amount or capture_all; expected one of the three")
	}
	return c.SetLegAmounts(legAmounts)
}

// ListChanges returns the API's form of r: every rule, except a maximum that does not exist.
func (r AccountRules) ListChanges() RuleChanges {
	changes := RuleChanges{MinBalance: &r.MinBalance, DebitsBlocked: &r.DebitsBlocked, CreditsBlocked: &r.CreditsBlocked, Closed: &r.Closed}
	if r.MaxBalance != NoMaxBalance {
		changes.MaxBalance = &r.MaxBalance
	}
	return changes
}
