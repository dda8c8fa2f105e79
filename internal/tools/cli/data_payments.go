package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/client"
)

const legsUsage = "FROM TO AMOUNT [FROM TO AMOUNT]..."

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer " + legsUsage,
		Short: "Move amounts between balances",
		Long: "Move AMOUNT from one balance to another in each of up to 16 legs, all or nothing and exactly once. Every key must exist.\n" +
			"The first FROM scopes the identity, and every other payer must be an account.\n" +
			"The exit code is 3 if the transfer is rejected; no money has then moved.",
		Example: `  wqkv transfer account/1 merchant/7 30 --idempotency-key order-4711
  wqkv transfer account/1 merchant/7 28 account/1 fees 2 --idempotency-key order-4712`,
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
		Use:   "hold " + legsUsage,
		Short: "Reserve amounts for a later capture",
		Long: "Debit AMOUNT from FROM in each leg, and keep it until capture, void or --hold-timeout. Only the capture checks TO.\n" +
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
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) == 0 || len(arguments)%3 != 0 {
			return fmt.Errorf("got %d arguments, expected %s", len(arguments), legsUsage)
		}
		return nil
	}
	flags := addWriteFlags(command)
	command.Flags().Var(decimalValue[int64]{&request.MinBalance}, "min-balance", "lowest allowed balance of the first FROM (default: 0, or an account's rule)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		for fields := range slices.Chunk(arguments, 3) {
			leg := client.Leg{From: fields[0], To: fields[1]}
			if err := (decimalValue[int64]{&leg.Amount}).Set(fields[2]); err != nil {
				return newUsageError("AMOUNT: %w", err)
			}
			request.Legs = append(request.Legs, leg)
		}
		if command.Flags().Changed("hold-timeout") && request.HoldTimeout <= 0 {
			return newUsageError("--hold-timeout is %v, expected a positive duration, such as 168h", request.HoldTimeout)
		}
		request.HasMinBalance = command.Flags().Changed("min-balance")
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, &request.Metadata}
		return runWrite(command, flags, request, fields, send, addPaymentDetails)
	}
	return command
}

func addPaymentDetails(result client.WriteResult, report *jsonWriteResult) {
	// A rejection that concerns the hold has neither a version nor a balance.
	if result.Version != 0 && (hasBalance(result) || result.FailedLegIndex > 0) {
		report.FromBalance = &result.Balance
	}
	if !result.Applied {
		report.FailedLegIndex = &result.FailedLegIndex
	}
}

func newCaptureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "capture FROM",
		Short: "Move a held amount to its destination",
		Long: "Move --amount, --leg-amounts or --all of a hold to its payees, and return the rest. FROM is that of the first leg.\n" +
			"A repeat returns the first outcome. The exit code is 3 if the capture is rejected.",
		Example: `  wqkv capture account/1 --idempotency-key order-4711 --amount 25
  wqkv capture account/1 --idempotency-key order-4712 --leg-amounts 20,2
  wqkv capture account/1 --idempotency-key order-4713 --all`,
		Args: expectArguments("FROM"),
	}
	flags := addEarlierIdentityFlags(command, "hold")
	var amount int64
	command.Flags().Var(decimalValue[int64]{&amount}, "amount", "amount to capture of a hold with one leg")
	var legAmounts []int64
	command.Flags().Func("leg-amounts", "comma-separated `amounts` to capture, one for each leg of the hold", func(text string) error {
		if legAmounts != nil {
			return errors.New("the flag is given twice")
		}
		for field := range strings.SplitSeq(text, ",") {
			legAmounts = append(legAmounts, 0)
			if err := (decimalValue[int64]{&legAmounts[len(legAmounts)-1]}).Set(field); err != nil {
				return err
			}
		}
		return nil
	})
	capturesAll := command.Flags().Bool("all", false, "capture the whole hold")
	var expiresAt time.Time
	command.Flags().TimeVar(&expiresAt, "expires-at", time.Time{}, []string{time.RFC3339},
		"the first expires_at of the hold, as an RFC 3339 `time`; a restored cluster can require it")
	command.MarkFlagsOneRequired("amount", "leg-amounts", "all")
	command.MarkFlagsMutuallyExclusive("amount", "leg-amounts", "all")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := client.CaptureRequest{From: arguments[0], LegAmounts: legAmounts, CaptureAll: *capturesAll, ExpiresAt: expiresAt}
		if command.Flags().Changed("amount") {
			request.Amount = &amount
		}
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, &request.Metadata}
		return runWrite(command, flags, &request, fields, (*client.Client).Capture, addPaymentDetails)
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
		return runWrite(command, flags, &request, fields, (*client.Client).Void, addPaymentDetails)
	}
	return command
}
