package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
)

func newLookupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lookup KEY",
		Short: "Print the state of a write or a payment, and change nothing",
		Long: "Print the state of the write with an identity. For a payment, KEY is its FROM. The state is applied, rejected,\n" +
			"canceled or pending; for a hold also held, captured, voided or hold_expired; refund_deferred, while returned money\n" +
			"does not fit its key; not_found, which is not final (see `wqkv resolve`); or expired, if the outcome may have been forgotten.\n" +
			"The exit code is 3 for not_found, 6 for expired, and 0 for every other state.",
		Example: `  wqkv lookup account/1 --idempotency-key order-4711
  wqkv lookup account/1 --request-id "$id" --json`,
		Args: expectArguments("KEY"),
	}
	flags := addEarlierIdentityFlags(command, "write")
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
		result, err := store.Lookup(command.Context(), client.LookupRequest{
			Key: arguments[0], RequestID: id.RequestID, IdempotencyKey: id.IdempotencyKey, FirstSentAt: flags.firstSentAt,
		})
		if err != nil {
			return err
		}
		return printLookup(command, result, id)
	}
	return command
}

var exitCodesByState = map[client.State]int{client.StateNotFound: exitRejected, client.StateExpired: exitFailedPrecondition}

func printLookup(command *cobra.Command, result client.LookupResult, id writeIdentity) error {
	report := struct {
		State          client.State  `json:"state"`
		Reason         client.Reason `json:"reason,omitempty"`
		FailedLegIndex int           `json:"failed_leg_index"`
		Refunded       bool          `json:"refunded"`
		Balance        int64         `json:"balance"`
		Version        uint64        `json:"version"`
		ExpiresAt      time.Time     `json:"expires_at,omitzero"`
		jsonIdentity
	}{result.State, result.Reason, result.FailedLegIndex, result.Refunded, result.Balance, result.Version, result.ExpiresAt.UTC(), id.convertToJSON()}
	err := printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "state:\t%s\n", result.State)
		printOutcomeDetails(output, result.Reason, result.FailedLegIndex, result.Refunded, result.Version, result.ExpiresAt)
	})
	if exitCode, ok := exitCodesByState[result.State]; ok && err == nil {
		return printedOutcomeError{fmt.Errorf("the write's state is %s", result.State), exitCode}
	}
	return err
}
