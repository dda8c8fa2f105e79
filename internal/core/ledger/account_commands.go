package ledger

import (
	"math"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
)

// Debits describes the money that has left a plain key through package payment, and may return to it.
type Debits struct {
	// HeldAmount is the sum of the key's holds and deferred refunds, unless IsHeldAmountTooLarge.
	HeldAmount           int64
	IsHeldAmountTooLarge bool
	HasTransfers         bool
}

// ApplyCreateAccount executes a CreateAccount whose identity has no record.
func (s *State) ApplyCreateAccount(request *command.Command, keyHash, version uint64, debits Debits, result *command.Result) {
	arguments := request.GetCreateAccount()
	location := s.keys.FindKey(keyHash, request.Key)
	created := account{asset: command.ParseAsset(arguments.Asset), rules: arguments.Rules.ApplyTo(command.InitialRules), rulesVersion: version}
	balance, balanceReason := keys.BuildCredit(0, true).Evaluate(&location)
	result.Balance = balance
	switch {
	case command.ValidateAsset(arguments.Asset) != nil || !location.IsWritable():
		result.SetError(command.StatusInvalid, "asset is malformed, or too many keys have the same 64-bit hash as this key")
		return
	case location.IsAccount():
		result.Reason = command.ReasonIsAccount
	case arguments.Convert && !location.Exists():
		result.Reason = command.ReasonNotFound
	case !arguments.Convert && arguments.ExpectedVersion != location.GetVersion():
		result.Reason = command.ReasonVersionMismatch
	case balanceReason != command.ReasonNone:
		result.Reason = balanceReason
	default:
		result.Reason = s.adoptAmounts(&created, request.Key, keyHash, balance, debits)
	}
	switch result.Reason {
	case command.ReasonNone:
		s.storeAccount(&location, request.Key, &created, 0, version, &history.Cause{Kind: history.KindCreateAccount, Origin: request.GetOrigin()})
		result.Version = version
	case command.ReasonReserved:
		*result = command.Result{
			Status: command.StatusUnavailable, Refusal: command.RefusalBalanceReserved,
			Message: "the key has payments in progress, so this attempt did not make it an account: retry",
		}
	default:
		keys.RejectWrite(request.Kind, &location, result)
	}
}

// adoptAmounts gives created the holds and postings of the plain key that it replaces, or returns the reason against that.
// A link's refund obeys no rule, so it waits for the key's transfers whatever the asset.
func (s *State) adoptAmounts(created *account, key []byte, keyHash uint64, balance int64, debits Debits) command.Reason {
	created.heldAmount = debits.HeldAmount
	isOtherAsset := created.asset != s.defaultAsset
	switch {
	case debits.IsHeldAmountTooLarge || exceedsBound(balance, created.heldAmount, math.MaxInt64):
		return command.ReasonOverflow
	case isOtherAsset && created.heldAmount > 0, created.rules.Closed && (balance != 0 || created.heldAmount > 0):
		return command.ReasonNotEmpty
	case debits.HasTransfers:
		return command.ReasonReserved
	}
	for credit := range s.pending.iterateItems {
		if credit.keyHash != keyHash || string(credit.GetKey()) != string(key) {
			continue
		}
		if isOtherAsset || created.rules.Closed || exceedsBound(created.pendingCredits, credit.amount, math.MaxInt64-max(balance+created.heldAmount, 0)) {
			return command.ReasonReserved
		}
		created.pendingCredits += credit.amount
		created.pendingCount++
	}
	return command.ReasonNone
}

// storeAccount makes the key at location an account. A missing key first gets initialBalance, with version and cause.
func (s *State) storeAccount(location *keys.Location, key []byte, stored *account, initialBalance int64, version uint64, cause *history.Cause) {
	if !location.Exists() {
		s.keys.PutBalance(location, key, initialBalance, version, cause)
		*location = s.keys.FindKey(command.HashKey(key), key)
	}
	var data keys.AccountData
	stored.encodeTo(&data)
	s.keys.ConvertToAccount(location, key, &data)
	s.hasAccounts = true
}

// ApplyUpdateAccount executes an UpdateAccount whose identity has no record. It never waits: accepted postings finish under any rules.
func (s *State) ApplyUpdateAccount(request *command.Command, keyHash, version uint64, result *command.Result) {
	arguments := request.GetUpdateAccount()
	location := s.keys.FindKey(keyHash, request.Key)
	if !location.IsAccount() {
		*result = command.Result{Status: command.StatusRejected, Reason: command.ReasonNotAnAccount}
		return
	}
	updated := decodeAccount(location.GetAccountData())
	updated.rules = arguments.Rules.ApplyTo(updated.rules)
	*result = command.Result{Status: command.StatusRejected, Version: updated.rulesVersion, Balance: location.GetBalance()}
	switch err := updated.rules.CheckBounds(); {
	case arguments.ExpectedRulesVersion != nil && *arguments.ExpectedRulesVersion != updated.rulesVersion:
		result.Reason = command.ReasonVersionMismatch
	case err != nil:
		result.SetError(command.StatusInvalid, "after the update, "+err.Error())
	case updated.rules.Closed && (result.Balance != 0 || updated.heldAmount != 0 || updated.pendingCount != 0):
		result.Reason = command.ReasonNotEmpty
	default:
		updated.rulesVersion = version
		updated.encodeTo(s.keys.EditAccountData(&location))
		result.Status = command.StatusOK
		result.Version = version
	}
}

// ReadAccount executes a GetAccount. result.Value is valid until the next call on s.
func (s *State) ReadAccount(keyHash uint64, key []byte, result *command.Result) {
	location := s.keys.FindKey(keyHash, key)
	switch {
	case !location.Exists():
		*result = command.Result{Status: command.StatusNotFound, Reason: command.ReasonNotFound}
	case !location.IsAccount():
		*result = command.Result{Status: command.StatusNotFound, Reason: command.ReasonNotAnAccount}
	default:
		found := decodeAccount(location.GetAccountData())
		described := found.describe(location.GetBalance())
		s.scratch = described.AppendTo(s.scratch[:0])
		*result = command.Result{Value: s.scratch, Version: location.GetVersion()}
	}
}
