package cli

import (
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
)

func newAccountCommand() *cobra.Command {
	return newParentCommand("account", "Create, change and read accounts: balances with an asset and with rules",
		append(newAccountWriteCommands(), newAccountGetCommand())...)
}

func newAccountWriteCommands() []*cobra.Command {
	return []*cobra.Command{newAccountCreateCommand(), newAccountUpdateCommand()}
}

// addRuleFlags makes each flag that is given set its field of rules.
func addRuleFlags(command *cobra.Command, rules *client.AccountRules) {
	flags := command.Flags()
	flags.Func("min-balance", "lowest `balance` after a debit; 0 in a new account", func(text string) error {
		rules.MinBalance = new(int64)
		return decimalValue[int64]{rules.MinBalance}.Set(text)
	})
	flags.Func("max-balance", "highest `sum` of the balance and the held amount after a credit, or none", func(text string) error {
		rules.MaxBalance = new(int64(math.MaxInt64))
		if text == "none" {
			return nil
		}
		return decimalValue[int64]{rules.MaxBalance}.Set(text)
	})
	addSwitch := func(rule **bool, name, usage string) {
		flags.BoolFunc(name, usage+"; --"+name+"=false undoes it", func(text string) error {
			isSet, err := strconv.ParseBool(text)
			*rule = &isSet
			return err
		})
	}
	addSwitch(&rules.DebitsBlocked, "debits-blocked", "reject every debit")
	addSwitch(&rules.CreditsBlocked, "credits-blocked", "reject every credit")
	addSwitch(&rules.Closed, "closed", "close the account, which must be empty")
}

func addRulesVersion(_ client.WriteResult, report *jsonWriteResult) {
	report.RulesVersion = report.Version
	report.Version = nil
}

func newAccountCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create KEY",
		Short: "Create an account, or convert a plain key",
		Long: "Create an account with the balance 0. With --convert or --expected-version, a plain key becomes the account, and keeps\n" +
			"its balance. Only payments change an account's balance, and it is never deleted. The exit code is 3 if it is rejected.",
		Example: `  wqkv account create alice --asset USD
  wqkv account create bank/usd --asset USD --min-balance -1000000000
  wqkv account create account/1 --asset USD --convert`,
		Args: expectArguments("KEY"),
	}
	flags := addWriteFlags(command)
	var request client.CreateAccountRequest
	command.Flags().StringVar(&request.Asset, "asset", "", "`name` of what the account holds, such as USD; it never changes (required)")
	cobra.CheckErr(command.MarkFlagRequired("asset"))
	command.Flags().Var(decimalValue[uint64]{&request.ExpectedVersion}, "expected-version", "convert the plain key that has this version")
	command.Flags().BoolVar(&request.Convert, "convert", false, "convert the plain key at any version")
	addRuleFlags(command, &request.Rules)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Key = arguments[0]
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, nil}
		return runWrite(command, flags, &request, fields, (*client.Client).CreateAccount, func(result client.WriteResult, report *jsonWriteResult) {
			if result.Applied {
				addRulesVersion(result, report)
			}
		})
	}
	return command
}

func newAccountUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update KEY",
		Short: "Change an account's rules",
		Long: "Change the rules that are given, and keep the others. Payments that the account has already accepted still finish:\n" +
			"they have ended once `wqkv account get` shows no pending ones. The exit code is 3 if the change is rejected.",
		Example: `  wqkv account update alice --debits-blocked
  wqkv account update alice --debits-blocked=false --max-balance none --expected-rules-version 31`,
		Args: expectArguments("KEY"),
	}
	flags := addWriteFlags(command)
	var request client.UpdateAccountRequest
	var expectedVersion uint64
	command.Flags().Var(decimalValue[uint64]{&expectedVersion}, "expected-rules-version", "apply only if the rules have this version")
	addRuleFlags(command, &request.Rules)
	command.MarkFlagsOneRequired("min-balance", "max-balance", "debits-blocked", "credits-blocked", "closed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Key = arguments[0]
		if command.Flags().Changed("expected-rules-version") {
			request.ExpectedRulesVersion = &expectedVersion
		}
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, nil}
		return runWrite(command, flags, &request, fields, (*client.Client).UpdateAccount, addRulesVersion)
	}
	return command
}

type jsonRules struct {
	MinBalance     *int64 `json:"min_balance"`
	MaxBalance     *int64 `json:"max_balance,omitempty"`
	DebitsBlocked  *bool  `json:"debits_blocked"`
	CreditsBlocked *bool  `json:"credits_blocked"`
	Closed         *bool  `json:"closed"`
}

type jsonAccount struct {
	Asset          string    `json:"asset"`
	Rules          jsonRules `json:"rules"`
	RulesVersion   uint64    `json:"rules_version"`
	Balance        int64     `json:"balance"`
	HeldAmount     int64     `json:"held_amount"`
	PendingDebits  int64     `json:"pending_debits"`
	PendingCredits int64     `json:"pending_credits"`
	PendingCount   int       `json:"pending_count"`
}

type jsonAccountResult struct {
	Found   bool          `json:"found"`
	Reason  client.Reason `json:"reason,omitempty"`
	Account *jsonAccount  `json:"account,omitempty"`
}

func newAccountGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get KEY",
		Short:   "Read an account's asset, amounts and rules",
		Long:    "Read an account's asset, amounts and rules. The exit code is 3 if the key is missing or is no account.",
		Example: `  wqkv account get alice --json`,
		Args:    expectArguments("KEY"),
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := flags.openClient(command.Context())
		if err != nil {
			return err
		}
		defer store.Close()
		account, err := store.GetAccount(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if account.Found {
			return printAccount(command, account)
		}
		if err := printResult(command, jsonAccountResult{Reason: account.Reason}, func(io.Writer) {}); err != nil {
			return err
		}
		return rejectionError{fmt.Errorf("account %q: %s", arguments[0], account.Reason)}
	}
	return command
}

func printAccount(command *cobra.Command, account client.Account) error {
	rules := account.Rules
	report := jsonAccountResult{Found: true, Account: &jsonAccount{
		Asset: account.Asset, Rules: jsonRules(rules), RulesVersion: account.RulesVersion, Balance: account.Balance, HeldAmount: account.HeldAmount,
		PendingDebits: account.PendingDebits, PendingCredits: account.PendingCredits, PendingCount: account.PendingCount,
	}}
	maxBalance := "none"
	if rules.MaxBalance != nil {
		maxBalance = strconv.FormatInt(*rules.MaxBalance, 10)
	}
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "asset:\t%s\nbalance:\t%d\nheld amount:\t%d\n", escapeText(account.Asset), account.Balance, account.HeldAmount)
		fmt.Fprintf(output, "pending debits:\t%d\npending credits:\t%d\npending count:\t%d\n", account.PendingDebits, account.PendingCredits, account.PendingCount)
		fmt.Fprintf(output, "min balance:\t%d\nmax balance:\t%s\n", *rules.MinBalance, maxBalance)
		fmt.Fprintf(output, "debits blocked:\t%t\ncredits blocked:\t%t\nclosed:\t%t\n", *rules.DebitsBlocked, *rules.CreditsBlocked, *rules.Closed)
		fmt.Fprintf(output, "rules version:\t%d\n", account.RulesVersion)
	})
}
