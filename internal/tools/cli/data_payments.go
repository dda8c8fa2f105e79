package cli

import (
	"context"
	"errors"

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
		request.From = arguments[0]
		request.To = arguments[1]
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, &request.Metadata}
		return runWrite(command, flags, request, fields, send, func(result client.WriteResult, report *jsonWriteResult) {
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
	flags := addEarlierIdentityFlags(command, "hold")
	var amount int64
	command.Flags().Var(decimalValue[int64]{&amount}, "amount", "amount to capture")
	capturesAll := command.Flags().Bool("all", false, "capture the whole hold")
	command.MarkFlagsOneRequired("amount", "all")
	command.MarkFlagsMutuallyExclusive("amount", "all")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := client.CaptureRequest{From: arguments[0], CaptureAll: *capturesAll}
		if command.Flags().Changed("amount") {
			request.Amount = &amount
		}
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, &request.Metadata}
		return runWrite(command, flags, &request, fields, (*client.Client).Capture, addNoDetails)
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
	flags := addEarlierIdentityFlags(command, "hold")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := client.VoidRequest{From: arguments[0]}
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, &request.Metadata}
		return runWrite(command, flags, &request, fields, (*client.Client).Void, addNoDetails)
	}
	return command
}
