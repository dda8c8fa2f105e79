package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
)

func newResolveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resolve COMMAND",
		Short: "Settle a write that failed: print its outcome, or cancel it",
		Long: "Print the first outcome of a write. Put `resolve` before its command, and keep all its arguments and its identity.\n" +
			"A write that has not arrived is canceled, and never takes effect. The exit code is 0 if the write was applied,\n" +
			"3 if it was rejected or canceled, 5 while its amount is in transit, and 6 if the outcome has expired or the\n" +
			"identity was used with other arguments. A canceled capture leaves its hold open for a void, and the reverse.",
		Example: `  wqkv resolve add account/1 -30 --request-id "$id"
  wqkv resolve transfer account/1 merchant/7 30 --idempotency-key order-4711 --first-sent-at 2027-01-08T09:30:00Z`,
		// The flags of `resolve KEY`, which earlier releases accepted, must not hide the cause.
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(*cobra.Command, []string) error {
			return newUsageError("resolve needs the original command, as in `wqkv resolve add account/1 -30 --request-id ID`")
		},
	}
	accountWrites := newAccountWriteCommands()
	writes := newWriteCommands()
	for _, write := range slices.Concat(writes, accountWrites) {
		write.Short = "Settle a failed " + write.Name()
		write.Long = command.Long
		write.Example = ""
		write.MarkFlagsOneRequired("request-id", "idempotency-key")
	}
	command.AddCommand(writes...)
	command.AddCommand(newParentCommand("account", "Settle a failed account create or account update", accountWrites...))
	return command
}

// isResolving reports whether the command of a write was called under resolve.
func isResolving(command *cobra.Command) bool {
	return strings.Fields(command.CommandPath())[1] == "resolve"
}

func resolveWrite(command *cobra.Command, flags *clientFlags, write client.Write, id writeIdentity) error {
	store, err := flags.openClient(command.Context())
	if err != nil {
		return err
	}
	defer store.Close()
	result, err := store.Resolve(command.Context(), write)
	if errors.Is(err, client.ErrInvalidArgument) || errors.Is(err, client.ErrFailedPrecondition) || errors.Is(err, client.ErrPermissionDenied) {
		return err
	}
	if err != nil {
		return fmt.Errorf("%w\nThe write is not settled; repeat the command", err)
	}
	return printResolution(command, result, id)
}

var exitCodesByOutcome = map[client.Outcome]int{
	client.OutcomeRejected: exitRejected, client.OutcomeCanceled: exitRejected,
	client.OutcomePending: exitUnknown, client.OutcomeExpired: exitFailedPrecondition,
}

// printOutcomeDetails omits the zero values, and the reason of a cancellation, which repeats the outcome.
func printOutcomeDetails(output io.Writer, reason client.Reason, failedLegIndex int, isRefunded bool, version uint64, expiresAt time.Time) {
	if reason != "" && reason != client.ReasonCanceled {
		fmt.Fprintf(output, "reason:\t%s\n", reason)
	}
	if failedLegIndex != 0 {
		fmt.Fprintf(output, "failed leg index:\t%d\n", failedLegIndex)
	}
	if isRefunded {
		fmt.Fprintln(output, "refunded:\ttrue")
	}
	if version != 0 {
		fmt.Fprintf(output, "version:\t%d\n", version)
	}
	if !expiresAt.IsZero() {
		fmt.Fprintf(output, "expires at:\t%s\n", expiresAt.UTC().Format(time.RFC3339Nano))
	}
}

func printResolution(command *cobra.Command, result client.ResolveResult, id writeIdentity) error {
	report := struct {
		Outcome        client.Outcome `json:"outcome"`
		Applied        *bool          `json:"applied,omitempty"`
		Reason         client.Reason  `json:"reason,omitempty"`
		FailedLegIndex int            `json:"failed_leg_index"`
		Refunded       bool           `json:"refunded"`
		Balance        int64          `json:"balance"`
		Version        uint64         `json:"version"`
		ExpiresAt      time.Time      `json:"expires_at,omitzero"`
		jsonIdentity
	}{result.Outcome, nil, result.Reason, result.FailedLegIndex, result.Refunded, result.Balance, result.Version, result.ExpiresAt.UTC(), id.convertToJSON()}
	if result.Outcome == client.OutcomeApplied || result.Reason != "" {
		report.Applied = new(result.Outcome == client.OutcomeApplied)
	}
	err := printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "outcome:\t%s\n", result.Outcome)
		printOutcomeDetails(output, result.Reason, result.FailedLegIndex, result.Refunded, result.Version, result.ExpiresAt)
	})
	if err == nil && result.Outcome != client.OutcomeApplied {
		return printedOutcomeError{fmt.Errorf("the write is %s", result.Outcome), exitCodesByOutcome[result.Outcome]}
	}
	return err
}
