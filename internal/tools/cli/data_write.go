package cli

import (
	"context"
	"fmt"
	"io"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/bulk"
)

type jsonWriteResult struct {
	Applied        bool          `json:"applied"`
	Reason         client.Reason `json:"reason,omitempty"`
	FailedLegIndex *int          `json:"failed_leg_index,omitempty"`
	Refunded       bool          `json:"refunded,omitempty"`
	Balance        *int64        `json:"balance,omitempty"`
	FromBalance    *int64        `json:"from_balance,omitempty"`
	ExpiresAt      time.Time     `json:"expires_at,omitzero"`
	bulk.JSONValue
	Version      *uint64 `json:"version,omitempty"`
	RulesVersion *uint64 `json:"rules_version,omitempty"`
	jsonIdentity
}

func newWriteCommands() []*cobra.Command {
	commands := []*cobra.Command{
		newPutCommand(), newAddCommand(), newDeleteCommand(), newTransferCommand(), newHoldCommand(), newCaptureCommand(), newVoidCommand(),
	}
	for _, command := range commands {
		addMetadataFlag(command)
	}
	return commands
}

// commonFields point to the fields that every write request has.
type commonFields struct {
	requestID      *client.RequestID
	idempotencyKey *string
	firstSentAt    *time.Time
	// metadata is nil for a write that takes none.
	metadata *string
}

// runWrite completes request with the identity and the metadata from the flags, and resolves or sends it.
// It prints the result, in which addDetails sets the fields of one kind of write.
func runWrite[Request client.Write](
	command *cobra.Command, f *writeFlags, request *Request, fields commonFields,
	send func(*client.Client, context.Context, Request) (client.WriteResult, error),
	addDetails func(client.WriteResult, *jsonWriteResult),
) error {
	id, err := f.readIdentity(command)
	if err != nil {
		return err
	}
	*fields.requestID = id.RequestID
	*fields.idempotencyKey = id.IdempotencyKey
	*fields.firstSentAt = f.firstSentAt
	if fields.metadata != nil {
		*fields.metadata = command.Flag("metadata").Value.String()
	}
	if isResolving(command) {
		return resolveWrite(command, f.clientFlags, *request, id)
	}
	store, err := f.openClient(command.Context())
	if err != nil {
		return f.explainFailure(id, err)
	}
	defer store.Close()
	if id.isGenerated {
		id.RequestID = store.NewRequestID() // its UUID version depends on the cluster
		*fields.requestID = id.RequestID
	}
	result, err := send(store, command.Context(), *request)
	if err != nil {
		return f.explainFailure(id, err)
	}
	report := jsonWriteResult{Applied: result.Applied, Reason: result.Reason, Version: &result.Version, jsonIdentity: id.convertToJSON()}
	report.ExpiresAt = result.ExpiresAt.UTC()
	report.Refunded = result.Refunded
	addDetails(result, &report)
	signal.Ignore(syscall.SIGPIPE) // a closed pipe would end the process before it reports the identity
	err = printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "applied:\t%t\n", result.Applied)
		if report.Balance != nil {
			fmt.Fprintf(output, "balance:\t%d\n", result.Balance)
		}
		if report.FromBalance != nil {
			fmt.Fprintf(output, "from balance:\t%d\n", result.Balance)
		}
		if report.Value != nil || report.ValueBase64 != nil {
			fmt.Fprintf(output, "value:\t%s\n", escapeText(string(result.Value)))
		}
		if report.Version != nil {
			fmt.Fprintf(output, "version:\t%d\n", result.Version)
		} else {
			fmt.Fprintf(output, "rules version:\t%d\n", result.Version)
		}
		if report.FailedLegIndex != nil {
			fmt.Fprintf(output, "failed leg index:\t%d\n", result.FailedLegIndex)
		}
		if result.Refunded {
			fmt.Fprintln(output, "refunded:\ttrue")
		}
		if !report.ExpiresAt.IsZero() {
			fmt.Fprintf(output, "expires at:\t%s\n", report.ExpiresAt.Format(time.RFC3339Nano))
		}
		if command.Flags().Changed("hold-timeout") && id.IdempotencyKey == "" {
			fmt.Fprintf(output, "request id:\t%s\n", id.RequestID) // capture and void need it
		}
	})
	switch {
	case err != nil:
		// The caller lacks the result, as after a lost response, and must not repeat the write with a new identity.
		message := fmt.Sprintf("the result (applied: %t) was not printed: %v", result.Applied, err)
		return f.explainFailure(id, &client.Error{Class: client.ErrUnknown, Message: message})
	case !result.Applied:
		return rejectionError{fmt.Errorf("%s rejected: %s", command.Name(), result.Reason)}
	}
	return nil
}

func addNoDetails(client.WriteResult, *jsonWriteResult) {}

func hasBalance(result client.WriteResult) bool {
	return result.Reason != client.ReasonNotFound && result.Reason != client.ReasonNotANumber
}

func addConditionFlags(command *cobra.Command, expectedVersion *uint64, overwrite *bool) {
	command.Flags().Var(decimalValue[uint64]{expectedVersion}, "expected-version", "apply only if the key has this version")
	command.Flags().BoolVar(overwrite, "overwrite", false, "apply at any version")
	command.MarkFlagsMutuallyExclusive("expected-version", "overwrite")
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY VALUE",
		Short: "Set a key's value",
		Long: "Set a key's value. Without --expected-version or --overwrite, the key must not exist (version 0).\n" +
			"The exit code is 3 if the condition fails; the current value and version are then printed.",
		Example: `  wqkv put account/1 100
  wqkv put account/1 70 --expected-version 12
  wqkv put image/1 --stdin --overwrite < image.png`,
	}
	flags := addWriteFlags(command)
	var request client.PutRequest
	addConditionFlags(command, &request.ExpectedVersion, &request.Overwrite)
	readsStdin := command.Flags().Bool("stdin", false, "read the value from standard input instead of the VALUE argument")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *readsStdin {
			return expectArguments("KEY")(command, arguments)
		}
		return expectArguments("KEY", "VALUE")(command, arguments)
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request.Key = arguments[0]
		if !*readsStdin {
			request.Value = []byte(arguments[1])
		} else if request.Value, err = io.ReadAll(io.LimitReader(command.InOrStdin(), client.MaxValueBytes+1)); err != nil {
			return fmt.Errorf("read the value: %w", err)
		}
		if len(request.Value) > client.MaxValueBytes {
			return newUsageError("the value exceeds the limit of %d bytes", client.MaxValueBytes)
		}
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, &request.Metadata}
		return runWrite(command, flags, &request, fields, (*client.Client).Put, func(result client.WriteResult, report *jsonWriteResult) {
			if !result.Applied && result.Version != 0 {
				report.JSONValue = bulk.BuildJSONValue(result.Value)
			}
		})
	}
	return command
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a key",
		Long:  "Delete a key. --expected-version or --overwrite is required. The exit code is 3 if the condition fails.",
		Example: `  wqkv delete account/1 --expected-version 12
  wqkv delete account/1 --overwrite`,
		Args: expectArguments("KEY"),
	}
	flags := addWriteFlags(command)
	var request client.DeleteRequest
	addConditionFlags(command, &request.ExpectedVersion, &request.Overwrite)
	command.MarkFlagsOneRequired("expected-version", "overwrite")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Key = arguments[0]
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, &request.Metadata}
		return runWrite(command, flags, &request, fields, (*client.Client).Delete, addNoDetails)
	}
	return command
}

func newAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add KEY DELTA",
		Short: "Add a positive or negative amount to a balance",
		Long: "Add DELTA to a value that contains a decimal 64-bit integer. The exit code is 3 if the result would be\n" +
			"out of bounds, the value is not a number, or the key does not exist and --create is not given.",
		Example: `  wqkv add account/1 100 --create
  wqkv add account/1 -30
  wqkv add account/1 -500 --min-balance -1000`,
		Args: expectArguments("KEY", "DELTA"),
	}
	flags := addWriteFlags(command)
	var request client.AddRequest
	var maxBalance int64
	command.Flags().Var(decimalValue[int64]{&request.MinBalance}, "min-balance", "lowest allowed result (default: 0 for a negative DELTA, and otherwise none)")
	command.Flags().Var(decimalValue[int64]{&maxBalance}, "max-balance", "highest allowed result (default: no limit)")
	command.Flags().BoolVar(&request.Create, "create", false, "treat a missing key as a balance of 0")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := (decimalValue[int64]{&request.Delta}).Set(arguments[1]); err != nil {
			return newUsageError("DELTA: %w", err)
		}
		request.HasMinBalance = command.Flags().Changed("min-balance")
		if command.Flags().Changed("max-balance") {
			request.MaxBalance = &maxBalance
		}
		request.Key = arguments[0]
		fields := commonFields{&request.RequestID, &request.IdempotencyKey, &request.FirstSentAt, &request.Metadata}
		return runWrite(command, flags, &request, fields, (*client.Client).Add, func(result client.WriteResult, report *jsonWriteResult) {
			if hasBalance(result) {
				report.Balance = &result.Balance
			}
		})
	}
	return command
}

// decimalValue is an integer flag in base 10. The library's integer flags read 0100 as octal.
type decimalValue[T int64 | uint64] struct{ target *T }

func (v decimalValue[T]) Type() string   { return "int" }
func (v decimalValue[T]) String() string { return fmt.Sprint(*v.target) }

func (v decimalValue[T]) Set(text string) (err error) {
	switch target := any(v.target).(type) {
	case *int64:
		*target, err = strconv.ParseInt(text, 10, 64)
	case *uint64:
		*target, err = strconv.ParseUint(text, 10, 64)
	}
	if err != nil {
		return fmt.Errorf("value is %q, expected a decimal %T", text, *v.target)
	}
	return nil
}

func newRequestIDCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "request-id",
		Short: "Print a new request ID",
		Long:  "Print a new request ID. A write that is repeated with one ID is applied at most once.",
		Example: `  id=$(wqkv request-id)
  wqkv add account/1 -30 --request-id "$id"`,
		Args: cobra.NoArgs,
	}
	// It gives an ID that no restore of an old backup refuses. It is off because a cluster below protocol version 5
	// refuses that ID; see journal/k5-request-ids-around-a-restore.md.
	isVersion8 := command.Flags().Bool("v8", false, "print a UUIDv8 instead of a UUIDv7; it needs protocol version 5")
	command.RunE = func(command *cobra.Command, _ []string) error {
		id := generateRequestID(*isVersion8)
		return printResult(command, map[string]client.RequestID{"request_id": id}, func(output io.Writer) { fmt.Fprintln(output, id) })
	}
	// A script can then pass the same flags to every data command.
	addClientFlags(command)
	return command
}

func addMetadataFlag(command *cobra.Command) *string {
	return command.Flags().String("metadata", "", "`text` of up to 256 bytes, which the history shows with the change")
}
