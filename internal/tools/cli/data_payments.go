package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
)

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer FROM TO AMOUNT",
		Short: "Move an amount between two balances, or hold it",
		Long: "Move AMOUNT from one balance to another, all or nothing and exactly once. Both keys must exist.\n" +
			"With --hold-timeout, FROM is debited and the amount stays held until capture, void or the timeout.\n" +
			"The exit code is 3 if the transfer is rejected; no money has then moved.",
		Example: `  wqkv transfer account/1 merchant/7 30
  wqkv transfer account/1 merchant/7 30 --idempotency-key order-4711 --hold-timeout 168h`,
		Args: expectArguments("FROM", "TO", "AMOUNT"),
	}
	flags := addWriteFlags(command)
	var request client.TransferRequest
	command.Flags().Var(decimalValue[int64]{&request.MinBalance}, "min-balance", "lowest allowed balance of FROM (default 0)")
	command.Flags().DurationVar(&request.HoldTimeout, "hold-timeout", 0, "hold the amount for at most this long instead of moving it")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := (decimalValue[int64]{&request.Amount}).Set(arguments[2]); err != nil {
			return newUsageError("AMOUNT: %w", err)
		} else if command.Flags().Changed("hold-timeout") && request.HoldTimeout <= 0 {
			return newUsageError("--hold-timeout is %v, expected a positive duration, such as 168h", request.HoldTimeout)
		}
		return flags.runWrite(command, func(ctx context.Context, store *client.Client, id writeIdentity) (client.WriteResult, error) {
			request.From, request.To, request.RequestID, request.IdempotencyKey = arguments[0], arguments[1], id.RequestID, id.IdempotencyKey
			return store.Transfer(ctx, request)
		}, func(result client.WriteResult, report *jsonWriteResult) {
			if hasBalance(result) {
				report.FromBalance = &result.Balance
			}
		})
	}
	return command
}

func newCaptureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "capture FROM",
		Short: "Move a held amount to its destination",
		Long: "Move a held amount to the hold's destination. The rest of the hold returns to FROM. A repeat returns the\n" +
			"first outcome. The exit code is 3 if the capture is rejected.",
		Example: `  wqkv capture account/1 --idempotency-key order-4711 --amount 25`,
		Args:    expectArguments("FROM"),
	}
	flags, firstSentAt := addEarlierWriteFlags(command, "hold"), addFirstSentFlag(command, "hold")
	var amount int64
	command.Flags().Var(decimalValue[int64]{&amount}, "amount", "amount to capture (default: the whole hold)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWrite(command, func(ctx context.Context, store *client.Client, id writeIdentity) (client.WriteResult, error) {
			request := client.CaptureRequest{From: arguments[0], RequestID: id.RequestID, IdempotencyKey: id.IdempotencyKey, FirstSentAt: *firstSentAt}
			if command.Flags().Changed("amount") {
				request.Amount = &amount
			}
			return store.Capture(ctx, request)
		}, addNoDetails)
	}
	return command
}

func newVoidCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "void FROM",
		Short:   "Return a held amount to its source",
		Long:    "Return a held amount to FROM. A repeat returns the first outcome. The exit code is 3 if the hold is not open.",
		Example: `  wqkv void account/1 --idempotency-key order-4711`,
		Args:    expectArguments("FROM"),
	}
	flags, firstSentAt := addEarlierWriteFlags(command, "hold"), addFirstSentFlag(command, "hold")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWrite(command, func(ctx context.Context, store *client.Client, id writeIdentity) (client.WriteResult, error) {
			return store.Void(ctx, client.VoidRequest{From: arguments[0], RequestID: id.RequestID, IdempotencyKey: id.IdempotencyKey, FirstSentAt: *firstSentAt})
		}, addNoDetails)
	}
	return command
}

func newResolveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resolve KEY",
		Short: "Settle a write that failed: print its outcome, or cancel it",
		Long: "Print the first outcome of a write to KEY, which is FROM for a transfer. A write that has not arrived is\n" +
			"canceled, and never takes effect. The exit code is 0 if the write was applied, 3 if it was rejected or\n" +
			"canceled, 5 while a transfer is pending, and 6 if the outcome has expired. For a hold it describes the\n" +
			"opening only: repeat a failed capture or void instead.",
		Example: `  wqkv resolve account/1 --request-id "$id"
  wqkv resolve account/1 --idempotency-key order-4711 --first-sent-at 2027-01-08T09:30:00Z`,
		Args: expectArguments("KEY"),
	}
	flags, firstSentAt := addEarlierWriteFlags(command, "write"), addFirstSentFlag(command, "write")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := flags.readIdentity(command)
		if err != nil {
			return err
		}
		store, err := flags.openClient(command.Context())
		if err != nil {
			return err
		}
		defer store.Close()
		request := client.ResolveRequest{Key: arguments[0], RequestID: id.RequestID, IdempotencyKey: id.IdempotencyKey, FirstSentAt: *firstSentAt}
		result, err := store.Resolve(command.Context(), request)
		if err != nil {
			return fmt.Errorf("%w\nThe write is not settled; repeat the command", err)
		}
		return printResolution(command, result, id)
	}
	return command
}

func addFirstSentFlag(command *cobra.Command, writeName string) *time.Time {
	return command.Flags().Time("first-sent-at", time.Time{}, []string{time.RFC3339},
		"with --idempotency-key: an RFC 3339 `time` not after the "+writeName+"'s first send")
}

var exitCodesByOutcome = map[client.Outcome]int{
	client.OutcomeRejected: exitRejected, client.OutcomeCanceled: exitRejected,
	client.OutcomePending: exitUnknown, client.OutcomeExpired: exitFailedPrecondition,
}

func printResolution(command *cobra.Command, result client.ResolveResult, id writeIdentity) error {
	report := struct {
		Outcome client.Outcome `json:"outcome"`
		Applied *bool          `json:"applied,omitempty"`
		Reason  client.Reason  `json:"reason,omitempty"`
		Balance int64          `json:"balance"`
		Version uint64         `json:"version"`
		jsonIdentity
	}{result.Outcome, nil, result.Reason, result.Balance, result.Version, id.convertToJSON()}
	if result.Outcome == client.OutcomeApplied || result.Reason != "" {
		report.Applied = new(result.Outcome == client.OutcomeApplied)
	}
	err := printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "outcome:\t%s\n", result.Outcome)
		if result.Outcome == client.OutcomeRejected {
			fmt.Fprintf(output, "reason:\t%s\n", result.Reason)
		}
		if result.Version != 0 {
			fmt.Fprintf(output, "version:\t%d\n", result.Version)
		}
	})
	if err == nil && result.Outcome != client.OutcomeApplied {
		return printedOutcomeError{fmt.Errorf("the write is %s", result.Outcome), exitCodesByOutcome[result.Outcome]}
	}
	return err
}
