package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/client"
)

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer FROM TO AMOUNT",
		Short: "Move an amount between two balances",
		Long: "Move AMOUNT from one balance to another, all or nothing and exactly once. Both keys must exist.\n" +
			"The exit code is 3 if the transfer is rejected; no money has then moved.",
		Example: `  wqkv transfer account/1 merchant/7 30 --idempotency-key order-4711`,
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && unknown.GetSpecifiedName() == "hold-timeout" {
			return errors.New("transfer has no --hold-timeout: run `wqkv hold` to open a hold")
		}
		return err
	})
	return completeDebitCommand(command, &client.TransferRequest{}, (*client.Client).Transfer)
}

func newHoldCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hold FROM TO AMOUNT",
		Short: "Reserve an amount for a later capture",
		Long: "Debit AMOUNT from FROM, and keep it until capture, void or --hold-timeout. Only the capture checks TO.\n" +
			"The exit code is 3 if the hold is rejected; no money has then moved.",
		Example: `  wqkv hold account/1 merchant/7 30 --idempotency-key order-4711 --hold-timeout 168h`,
	}
	var request client.TransferRequest
	command.Flags().DurationVar(&request.HoldTimeout, "hold-timeout", 0, "return the amount to FROM after this long (required)")
	cobra.CheckErr(command.MarkFlagRequired("hold-timeout"))
	return completeDebitCommand(command, &request, (*client.Client).Hold)
}

// completeDebitCommand adds what transfer and hold have in common.
func completeDebitCommand(
	command *cobra.Command, request *client.TransferRequest,
	send func(*client.Client, context.Context, client.TransferRequest) (client.WriteResult, error),
) *cobra.Command {
	command.Args = expectArguments("FROM", "TO", "AMOUNT")
	flags := addWriteFlags(command)
	command.Flags().Var(decimalValue[int64]{&request.MinBalance}, "min-balance", "lowest allowed balance of FROM (default 0)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := (decimalValue[int64]{&request.Amount}).Set(arguments[2]); err != nil {
			return newUsageError("AMOUNT: %w", err)
		} else if command.Flags().Changed("hold-timeout") && request.HoldTimeout <= 0 {
			return newUsageError("--hold-timeout is %v, expected a positive duration, such as 168h", request.HoldTimeout)
		}
		return flags.runWrite(command, func(ctx context.Context, store *client.Client, id writeIdentity) (client.WriteResult, error) {
			request.From, request.To, request.RequestID, request.IdempotencyKey = arguments[0], arguments[1], id.RequestID, id.IdempotencyKey
			return send(store, ctx, *request)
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
		Long: "Move --amount or --all of a hold to its destination. The rest of the hold returns to FROM. A repeat returns the\n" +
			"first outcome. The exit code is 3 if the capture is rejected.",
		Example: `  wqkv capture account/1 --idempotency-key order-4711 --amount 25
  wqkv capture account/1 --idempotency-key order-4712 --all`,
		Args: expectArguments("FROM"),
	}
	flags, firstSentAt := addEarlierWriteFlags(command, "hold"), addFirstSentFlag(command, "hold")
	var amount int64
	command.Flags().Var(decimalValue[int64]{&amount}, "amount", "amount to capture")
	capturesAll := command.Flags().Bool("all", false, "capture the whole hold")
	command.MarkFlagsOneRequired("amount", "all")
	command.MarkFlagsMutuallyExclusive("amount", "all")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWrite(command, func(ctx context.Context, store *client.Client, id writeIdentity) (client.WriteResult, error) {
			request := client.CaptureRequest{From: arguments[0], RequestID: id.RequestID, IdempotencyKey: id.IdempotencyKey, FirstSentAt: *firstSentAt}
			request.CaptureAll = *capturesAll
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
