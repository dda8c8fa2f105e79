package command

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxAssetBytes bounds the name of an asset.
const MaxAssetBytes = 16

// ValidateAsset reports a name that no asset can have. The characters are those that are plain text in every export.
func ValidateAsset(asset string) error {
	if len(asset) == 0 || len(asset) > MaxAssetBytes {
		return fmt.Errorf("asset has %d bytes; expected 1 to %d", len(asset), MaxAssetBytes)
	}
	for index, character := range []byte(asset) {
		isAlphanumeric := '0' <= character && character <= '9' || 'a' <= character|0x20 && character|0x20 <= 'z'
		if !isAlphanumeric && (index == 0 || character != '_' && character != '.' && character != '-') {
			return fmt.Errorf("asset is %q; expected ASCII letters and digits, and after the first also '_', '.' and '-'", asset)
		}
	}
	return nil
}

// AccountRules are the conditions of the payments of an account.
type AccountRules struct {
	// MinBalance bounds the balance after a debit. MaxBalance bounds the balance plus the held amount after a credit, or is NoMaxBalance.
	MinBalance, MaxBalance                int64
	DebitsBlocked, CreditsBlocked, Closed bool
}

// InitialRules are those that CreateAccount changes.
var InitialRules = AccountRules{MaxBalance: NoMaxBalance}

// CheckBounds reports bounds that no balance is within.
func (r AccountRules) CheckBounds() error {
	if r.MinBalance > r.MaxBalance {
		return fmt.Errorf("min_balance is %d and max_balance is %d; expected min_balance to be at most max_balance", r.MinBalance, r.MaxBalance)
	}
	return nil
}

// RuleChanges has the fields of AccountRules. A nil field leaves its rule unchanged.
type RuleChanges struct {
	MinBalance, MaxBalance                *int64
	DebitsBlocked, CreditsBlocked, Closed *bool
}

// ApplyTo returns rules with the changes.
func (c RuleChanges) ApplyTo(rules AccountRules) AccountRules {
	assignIfSet(&rules.MinBalance, c.MinBalance)
	assignIfSet(&rules.MaxBalance, c.MaxBalance)
	assignIfSet(&rules.DebitsBlocked, c.DebitsBlocked)
	assignIfSet(&rules.CreditsBlocked, c.CreditsBlocked)
	assignIfSet(&rules.Closed, c.Closed)
	return rules
}

func assignIfSet[Value any](target, source *Value) {
	if source != nil {
		*target = *source
	}
}

func appendOptional[Value any](dst []byte, value *Value, appendValue func([]byte, Value) []byte) []byte {
	if value == nil {
		return append(dst, 0)
	}
	return appendValue(append(dst, 1), *value)
}

func readOptional[Value any](reader *codec.Reader, readValue func() Value) *Value {
	if !reader.Bool() {
		return nil
	}
	return new(readValue())
}

func (c RuleChanges) appendTo(dst []byte) []byte {
	dst = appendOptional(dst, c.MinBalance, binary.AppendVarint)
	dst = appendOptional(dst, c.MaxBalance, binary.AppendVarint)
	dst = appendOptional(dst, c.DebitsBlocked, codec.AppendBool)
	dst = appendOptional(dst, c.CreditsBlocked, codec.AppendBool)
	return appendOptional(dst, c.Closed, codec.AppendBool)
}

func readRuleChanges(reader *codec.Reader) RuleChanges {
	return RuleChanges{
		MinBalance:     readOptional(reader, reader.Varint),
		MaxBalance:     readOptional(reader, reader.Varint),
		DebitsBlocked:  readOptional(reader, reader.Bool),
		CreditsBlocked: readOptional(reader, reader.Bool),
		Closed:         readOptional(reader, reader.Bool),
	}
}

// CreateAccountArguments are those of a CreateAccount.
type CreateAccountArguments struct {
	Asset string
	Rules RuleChanges
	// ExpectedVersion is that of the plain balance to convert, or 0 for a missing key.
	ExpectedVersion uint64
	// Convert replaces ExpectedVersion, and converts a plain balance at any version. Its byte is absent if it is false.
	Convert bool
}

// BuildCommand returns the command that carries a, without an identity.
func (a CreateAccountArguments) BuildCommand(key []byte) Command {
	value := binary.AppendUvarint(a.Rules.appendTo(codec.AppendBytes(nil, a.Asset)), a.ExpectedVersion)
	if a.Convert {
		value = codec.AppendBool(value, true)
	}
	return Command{Kind: CreateAccount, Key: key, Value: value}
}

// GetCreateAccount returns the arguments of a CreateAccount, and zeros for another kind.
func (c *Command) GetCreateAccount() CreateAccountArguments {
	return getArguments(c, CreateAccount, decodeCreateAccount)
}

func decodeCreateAccount(value []byte) (CreateAccountArguments, error) {
	reader := codec.NewReader(value)
	arguments := CreateAccountArguments{Asset: string(reader.Bytes()), Rules: readRuleChanges(&reader), ExpectedVersion: reader.Uvarint()}
	if reader.Len() > 0 {
		arguments.Convert = reader.Bool()
	}
	return arguments, reader.Finish()
}

func validateCreateAccount(value []byte, _ int) error {
	arguments, err := decodeCreateAccount(value)
	if err != nil {
		return err
	}
	if err := ValidateAsset(arguments.Asset); err != nil {
		return err
	}
	if arguments.Convert && arguments.ExpectedVersion != 0 {
		return fmt.Errorf("convert is true and expected_version is %d; expected at most one of them", arguments.ExpectedVersion)
	}
	return arguments.Rules.ApplyTo(InitialRules).CheckBounds()
}

// UpdateAccountArguments are those of an UpdateAccount.
type UpdateAccountArguments struct {
	Rules RuleChanges
	// ExpectedRulesVersion is nil for an unconditional update.
	ExpectedRulesVersion *uint64
}

// BuildCommand returns the command that carries a, without an identity.
func (a UpdateAccountArguments) BuildCommand(key []byte) Command {
	return Command{Kind: UpdateAccount, Key: key, Value: appendOptional(a.Rules.appendTo(nil), a.ExpectedRulesVersion, binary.AppendUvarint)}
}

// GetUpdateAccount returns the arguments of an UpdateAccount, and zeros for another kind.
func (c *Command) GetUpdateAccount() UpdateAccountArguments {
	return getArguments(c, UpdateAccount, decodeUpdateAccount)
}

func decodeUpdateAccount(value []byte) (UpdateAccountArguments, error) {
	reader := codec.NewReader(value)
	arguments := UpdateAccountArguments{Rules: readRuleChanges(&reader), ExpectedRulesVersion: readOptional(&reader, reader.Uvarint)}
	return arguments, reader.Finish()
}

func validateUpdateAccount(value []byte, _ int) error {
	arguments, err := decodeUpdateAccount(value)
	if err != nil {
		return err
	}
	if arguments.Rules == (RuleChanges{}) {
		return errors.New("rules is empty; expected at least one rule to change")
	}
	return arguments.Rules.ApplyTo(AccountRules{MinBalance: math.MinInt64, MaxBalance: NoMaxBalance}).CheckBounds()
}

// Account is the answer to a GetAccount.
type Account struct {
	Asset string
	Rules AccountRules
	// RulesVersion is the version of the entry that last set Rules.
	RulesVersion uint64
	// Balance excludes HeldAmount.
	Balance, HeldAmount int64
	// PendingDebits and PendingCredits sum the PendingCount changes that the account has accepted and that are not finished.
	PendingDebits, PendingCredits, PendingCount int64
}

// AppendTo appends the encoding of a.
func (a *Account) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(codec.AppendBytes(dst, a.Asset), a.RulesVersion)
	dst = codec.AppendBool(codec.AppendBool(codec.AppendBool(dst, a.Rules.DebitsBlocked), a.Rules.CreditsBlocked), a.Rules.Closed)
	for _, field := range [...]int64{a.Rules.MinBalance, a.Rules.MaxBalance, a.Balance, a.HeldAmount, a.PendingDebits, a.PendingCredits, a.PendingCount} {
		dst = binary.AppendVarint(dst, field)
	}
	return dst
}

// ReadAccount reads what Account.AppendTo wrote.
func ReadAccount(reader *codec.Reader) Account {
	a := Account{Asset: string(reader.Take(reader.Count(MaxAssetBytes))), RulesVersion: reader.Uvarint()}
	a.Rules = AccountRules{DebitsBlocked: reader.Bool(), CreditsBlocked: reader.Bool(), Closed: reader.Bool()}
	for _, field := range [...]*int64{&a.Rules.MinBalance, &a.Rules.MaxBalance, &a.Balance, &a.HeldAmount, &a.PendingDebits, &a.PendingCredits, &a.PendingCount} {
		*field = reader.Varint()
	}
	return a
}

// GetAccount decodes the result of a GetAccount with StatusOK. Version is that of the key.
func (r *Result) GetAccount() (Account, error) {
	reader := codec.NewReader(r.Value)
	account := ReadAccount(&reader)
	return account, reader.Finish()
}

// BuildSetDefaultAsset returns the entry that gives the shard's plain keys an asset.
func BuildSetDefaultAsset(asset string) Command {
	return Command{Kind: SetDefaultAsset, Value: []byte(asset)}
}
