package client

import (
	"context"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// The reasons that concern an account.
const (
	// ReasonIsAccount rejects a Put, Add, Delete or CreateAccount of an account.
	ReasonIsAccount Reason = "is_account"
	// ReasonNotAnAccount rejects an UpdateAccount of another key, and a payment with a plain key as a further payer.
	ReasonNotAnAccount Reason = "not_an_account"
	// ReasonNotEmpty rejects the closing of an account that has money, holds or payments in progress,
	// and another asset for a plain key that has holds.
	ReasonNotEmpty Reason = "not_empty"
	// ReasonDebitsBlocked and ReasonAccountClosed concern a payer.
	ReasonDebitsBlocked Reason = "debits_blocked"
	ReasonAccountClosed Reason = "account_closed"
)

// AccountRules limit the payments of an account. In a request, a nil field is unchanged.
// An account starts with a MinBalance of 0, no MaxBalance, and no block.
type AccountRules struct {
	// MinBalance is the lowest balance after a debit.
	MinBalance *int64
	// MaxBalance is the highest sum of the balance and the held amount after a credit. math.MaxInt64 removes it.
	MaxBalance     *int64
	DebitsBlocked  *bool
	CreditsBlocked *bool
	// Closed blocks debits and credits. Only an empty account can be closed.
	Closed *bool
}

// CreateAccountRequest creates a balance with an asset and with rules, which only payments can change.
type CreateAccountRequest struct {
	Key string
	// Asset is 1 to 16 ASCII letters and digits, and after the first also "_", "." and "-", such as USD. It never changes.
	Asset string
	Rules AccountRules
	// ExpectedVersion is 0 for a key that must not exist, and gets the balance 0.
	// Otherwise the plain key with this version becomes the account, and keeps its balance.
	ExpectedVersion uint64
	// Convert, in place of ExpectedVersion, converts the plain key at any version. A missing key is rejected with [ReasonNotFound].
	Convert bool
	// RequestID, IdempotencyKey and FirstSentAt are as in [PutRequest].
	RequestID      RequestID
	IdempotencyKey string
	FirstSentAt    time.Time
}

// UpdateAccountRequest changes at least one rule of an account.
type UpdateAccountRequest struct {
	Key   string
	Rules AccountRules
	// ExpectedRulesVersion, unless it is nil, is the [Account].RulesVersion that the account must have.
	ExpectedRulesVersion *uint64
	// RequestID, IdempotencyKey and FirstSentAt are as in [PutRequest].
	RequestID      RequestID
	IdempotencyKey string
	FirstSentAt    time.Time
}

func (r *CreateAccountRequest) prepareWrite() preparedWrite {
	arguments := command.CreateAccountArguments{Asset: r.Asset, Rules: command.RuleChanges(r.Rules), ExpectedVersion: r.ExpectedVersion, Convert: r.Convert}
	write := preparedWrite{Command: arguments.BuildCommand([]byte(r.Key))}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	return write
}

func (r *UpdateAccountRequest) prepareWrite() preparedWrite {
	arguments := command.UpdateAccountArguments{Rules: command.RuleChanges(r.Rules), ExpectedRulesVersion: r.ExpectedRulesVersion}
	write := preparedWrite{Command: arguments.BuildCommand([]byte(r.Key))}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	return write
}

// CreateAccount creates an account, or converts a plain key. After [ReasonVersionMismatch], the result's Version is the key's.
func (c *Client) CreateAccount(ctx context.Context, request CreateAccountRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareWrite())
}

// UpdateAccount changes an account's rules. It waits for no payment: those that the account has already accepted still finish.
func (c *Client) UpdateAccount(ctx context.Context, request UpdateAccountRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareWrite())
}

// Account is the state of one account.
type Account struct {
	Found bool
	// Reason is [ReasonNotFound] or, for a plain key, [ReasonNotAnAccount] if Found is false. The other fields are then zero.
	Reason Reason
	Asset  string
	// Rules has every field, except a MaxBalance that does not exist.
	Rules AccountRules
	// RulesVersion changes with the rules, and not with payments.
	RulesVersion uint64
	// Balance excludes HeldAmount.
	Balance, HeldAmount int64
	// PendingDebits and PendingCredits are what PendingCount payments in progress may yet take and add. Neither is negative.
	PendingDebits, PendingCredits int64
	PendingCount                  int
}

// GetAccount is a linearizable read of an account. A key that is none is not an error: check Found.
func (c *Client) GetAccount(ctx context.Context, key string) (Account, error) {
	result, err := c.router.Do(ctx, &command.Command{Kind: command.GetAccount, Key: []byte(key)})
	if err != nil {
		return Account{}, convertError(err)
	}
	if result.Status != command.StatusOK {
		return Account{Reason: Reason(result.Reason.String())}, nil
	}
	account, err := result.GetAccount()
	if err != nil {
		return Account{}, buildMalformedError(err)
	}
	return Account{
		Found: true, Asset: account.Asset, Rules: AccountRules(account.Rules.ListChanges()), RulesVersion: account.RulesVersion,
		Balance: account.Balance, HeldAmount: account.HeldAmount,
		PendingDebits: account.PendingDebits, PendingCredits: account.PendingCredits, PendingCount: int(account.PendingCount),
	}, nil
}

func buildMalformedError(err error) *Error {
	return &Error{Class: ErrUnavailable, Message: "the node's answer is malformed: " + err.Error()}
}
