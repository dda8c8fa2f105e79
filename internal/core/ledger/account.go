package ledger

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
)

// account is the decoded form of keys.AccountData.
type account struct {
	asset        command.Asset
	rules        command.AccountRules
	rulesVersion uint64
	amounts
}

// amounts are never negative.
type amounts struct {
	// heldAmount sums the holds and deferred refunds whose first key is the account, and its held postings.
	heldAmount int64
	// pendingDebits and pendingCredits sum its pendingCount pending postings.
	pendingDebits, pendingCredits, pendingCount int64
}

// The offsets of the fields in keys.AccountData, after the asset. They are a stored format.
const (
	minBalanceOffset = command.MaxAssetBytes + 8*iota
	maxBalanceOffset
	rulesVersionOffset
	heldAmountOffset
	pendingDebitsOffset
	pendingCreditsOffset
	pendingCountOffset
	flagsOffset = pendingCountOffset + 4
)

const (
	debitsBlockedFlag = 1 << iota
	creditsBlockedFlag
	closedFlag
)

func readField(data *keys.AccountData, offset int) int64 {
	return int64(binary.LittleEndian.Uint64(data[offset:]))
}

func writeField(data *keys.AccountData, offset int, value int64) {
	binary.LittleEndian.PutUint64(data[offset:], uint64(value))
}

func decodeAccount(data *keys.AccountData) account {
	flags := data[flagsOffset]
	return account{
		asset: command.Asset(data[:]),
		rules: command.AccountRules{
			MinBalance: readField(data, minBalanceOffset), MaxBalance: readField(data, maxBalanceOffset),
			DebitsBlocked: flags&debitsBlockedFlag != 0, CreditsBlocked: flags&creditsBlockedFlag != 0, Closed: flags&closedFlag != 0,
		},
		rulesVersion: uint64(readField(data, rulesVersionOffset)),
		amounts:      decodeAmounts(data),
	}
}

func decodeAmounts(data *keys.AccountData) amounts {
	return amounts{
		heldAmount:     readField(data, heldAmountOffset),
		pendingDebits:  readField(data, pendingDebitsOffset),
		pendingCredits: readField(data, pendingCreditsOffset),
		pendingCount:   int64(binary.LittleEndian.Uint32(data[pendingCountOffset:])),
	}
}

func (a *account) encodeTo(data *keys.AccountData) {
	copy(data[:], a.asset[:])
	writeField(data, minBalanceOffset, a.rules.MinBalance)
	writeField(data, maxBalanceOffset, a.rules.MaxBalance)
	writeField(data, rulesVersionOffset, int64(a.rulesVersion))
	data[flagsOffset] = selectFlag(a.rules.DebitsBlocked, debitsBlockedFlag) | selectFlag(a.rules.CreditsBlocked, creditsBlockedFlag) |
		selectFlag(a.rules.Closed, closedFlag)
	a.amounts.encodeTo(data)
}

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func (a amounts) encodeTo(data *keys.AccountData) {
	if min(a.heldAmount, a.pendingDebits, a.pendingCredits, a.pendingCount) < 0 {
		invariant.Failf("an account has the amounts %+v; expected none below 0", a)
	}
	writeField(data, heldAmountOffset, a.heldAmount)
	writeField(data, pendingDebitsOffset, a.pendingDebits)
	writeField(data, pendingCreditsOffset, a.pendingCredits)
	binary.LittleEndian.PutUint32(data[pendingCountOffset:], uint32(a.pendingCount))
}

func (a *account) describe(balance int64) command.Account {
	return command.Account{
		Asset: string(a.asset.GetName()), Rules: a.rules, RulesVersion: a.rulesVersion, Balance: balance,
		HeldAmount: a.heldAmount, PendingDebits: a.pendingDebits, PendingCredits: a.pendingCredits, PendingCount: a.pendingCount,
	}
}

// addAmounts adds sign times added to the key at location, if that is an account. location stays valid.
func (s *State) addAmounts(location *keys.Location, added amounts, sign int64) {
	if !location.IsAccount() {
		return
	}
	data := s.keys.EditAccountData(location)
	sum := decodeAmounts(data)
	sum.heldAmount += sign * added.heldAmount
	sum.pendingDebits += sign * added.pendingDebits
	sum.pendingCredits += sign * added.pendingCredits
	sum.pendingCount += sign * added.pendingCount
	sum.encodeTo(data)
}

// AddHeldAmount accompanies each hold that opens or closes at location, which stays valid. A plain key counts none.
func (s *State) AddHeldAmount(location *keys.Location, delta int64) {
	s.addAmounts(location, amounts{heldAmount: delta}, 1)
}

// getAsset returns zero for a plain key, so that two of those match whether or not their shards know the default asset yet.
func getAsset(location *keys.Location) command.Asset {
	if !location.IsAccount() {
		return command.Asset{}
	}
	return command.Asset(location.GetAccountData()[:])
}

func (s *State) resolveAsset(asset command.Asset) command.Asset {
	if asset == (command.Asset{}) {
		return s.defaultAsset
	}
	return asset
}

// NoMinBalance leaves a debit to the rule of its account.
const NoMinBalance = math.MinInt64

// GetMinBalance returns the bound that transfer puts on its first key, which is at location.
func GetMinBalance(transfer *command.Command, location *keys.Location) int64 {
	if location.IsAccount() && !transfer.HasMinBalance() {
		return NoMinBalance
	}
	return transfer.Transfer.MinBalance
}

// EvaluateDebit returns the reason against a debit of the key at location. An amount of 0 checks only that an account may pay.
// Any reason but command.ReasonReserved also holds if all pending postings of the key are aborted, and so may be stored.
func EvaluateDebit(location *keys.Location, amount, minBalance int64) command.Reason {
	if !location.IsAccount() {
		_, reason := keys.BalanceChange{Delta: -amount, MinBalance: minBalance, MaxBalance: command.NoMaxBalance}.Evaluate(location)
		return reason
	}
	payer := decodeAccount(location.GetAccountData())
	balance := location.GetBalance()
	minBalance = max(minBalance, payer.rules.MinBalance)
	switch {
	case payer.rules.Closed:
		return command.ReasonAccountClosed
	case payer.rules.DebitsBlocked:
		return command.ReasonDebitsBlocked
	case amount == 0:
		return command.ReasonNone
	case balance < math.MinInt64+amount || exceedsBound(payer.heldAmount, amount, math.MaxInt64):
		return command.ReasonOverflow
	case balance-amount < minBalance:
		return command.ReasonBelowMinBalance
	case exceedsBound(minBalance, payer.pendingDebits, balance-amount) || exceedsBound(payer.heldAmount+amount, payer.pendingDebits, math.MaxInt64):
		return command.ReasonReserved
	}
	return command.ReasonNone
}

// destinationReasons translates those of keys.BalanceChange.
var destinationReasons = [...]command.Reason{
	command.ReasonNotFound:   command.ReasonDestinationNotFound,
	command.ReasonOverflow:   command.ReasonDestinationOverflow,
	command.ReasonNotANumber: command.ReasonDestinationNotANumber,
}

// evaluateCredit is EvaluateDebit for a credit. It also returns the balance after it, unless it has a reason.
func evaluateCredit(location *keys.Location, amount int64) (int64, command.Reason) {
	if !location.IsAccount() {
		balance, reason := keys.BuildCredit(amount, false).Evaluate(location)
		return balance, destinationReasons[reason]
	}
	payee := decodeAccount(location.GetAccountData())
	balance := location.GetBalance()
	total := balance + payee.heldAmount
	switch {
	case payee.rules.Closed:
		return 0, command.ReasonDestinationAccountClosed
	case payee.rules.CreditsBlocked:
		return 0, command.ReasonDestinationCreditsBlocked
	case exceedsBound(total, amount, math.MaxInt64):
		return 0, command.ReasonDestinationOverflow
	case total+amount > payee.rules.MaxBalance:
		return 0, command.ReasonDestinationAboveMaxBalance
	case exceedsBound(total+amount, payee.pendingCredits, payee.rules.MaxBalance) || exceedsBound(amount, payee.pendingCredits, math.MaxInt64):
		return 0, command.ReasonReserved
	}
	return balance + amount, command.ReasonNone
}

// EvaluateLinkCredit returns the balance after a link's credit, whose source is a plain key, or the reason against it.
func (s *State) EvaluateLinkCredit(location *keys.Location, amount int64) (int64, command.Reason) {
	if location.IsAccount() && getAsset(location) != s.defaultAsset {
		return 0, command.ReasonAssetMismatch
	}
	return evaluateCredit(location, amount)
}

// exceedsBound reports whether value plus amount, which is not negative, is above bound. The sum may exceed an int64.
func exceedsBound(value, amount, bound int64) bool {
	return value > bound || uint64(amount) > uint64(bound)-uint64(value)
}

// RefuseReserved answers a change for which a rule gave command.ReasonReserved.
func RefuseReserved(result *command.Result) {
	*result = command.Result{
		Status: command.StatusUnavailable, Refusal: command.RefusalBalanceReserved,
		Message: "payments in progress have reserved the balance or the capacity of an account, so this attempt had no effect: retry",
	}
}
