package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
)

// writeIdentity has one of its fields set.
type writeIdentity struct {
	RequestID      client.RequestID `json:"request_id,omitzero"`
	IdempotencyKey string           `json:"idempotency_key,omitempty"`
}

func (i writeIdentity) formatFlag() string {
	if i.IdempotencyKey != "" {
		return fmt.Sprintf("--idempotency-key %q", i.IdempotencyKey)
	}
	return "--request-id " + i.RequestID.String()
}

// writeFlags are the flags of a command that writes, or that names a write.
type writeFlags struct {
	*clientFlags
	requestID, idempotencyKey string
	// namesEarlierWrite is true if the identity is not the command's own, so that only a repeat settles the command.
	namesEarlierWrite bool
}

func addIdentityFlags(command *cobra.Command, requestIDUsage, idempotencyKeyUsage string) *writeFlags {
	flags := &writeFlags{clientFlags: addClientFlags(command)}
	command.Flags().StringVar(&flags.requestID, "request-id", "", requestIDUsage)
	command.Flags().StringVar(&flags.idempotencyKey, "idempotency-key", "", idempotencyKeyUsage)
	command.MarkFlagsMutuallyExclusive("request-id", "idempotency-key")
	return flags
}

func addWriteFlags(command *cobra.Command) *writeFlags {
	return addIdentityFlags(command, "`UUIDv7` of the write; a repeat returns the first outcome (default: a new one)",
		"any `text` of up to 255 bytes in place of --request-id; it is remembered for idempotency_retention")
}

// addEarlierWriteFlags requires the identity of the write that subject describes.
func addEarlierWriteFlags(command *cobra.Command, subject string) *writeFlags {
	flags := addIdentityFlags(command, "`UUIDv7` of the "+subject, "idempotency `key` of the "+subject)
	command.MarkFlagsOneRequired("request-id", "idempotency-key")
	flags.namesEarlierWrite = true
	return flags
}

// readIdentity generates a request ID if neither flag is given.
func (f *writeFlags) readIdentity(command *cobra.Command) (id writeIdentity, err error) {
	switch {
	case command.Flags().Changed("request-id"):
		id.RequestID, err = client.ParseRequestID(f.requestID)
	case !command.Flags().Changed("idempotency-key"):
		id.RequestID = client.NewRequestID()
	}
	id.IdempotencyKey = f.idempotencyKey
	return id, err
}

// explainFailure adds to the error of a write how to settle it.
func (f *writeFlags) explainFailure(command *cobra.Command, id writeIdentity, err error) error {
	advice := fmt.Sprintf("repeat the command with %s, or run `wqkv resolve` with it", id.formatFlag())
	if f.namesEarlierWrite {
		advice = "repeat the command"
	}
	isRefusal := errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrResourceExhausted)
	switch {
	case errors.Is(err, client.ErrUnknown):
		return fmt.Errorf("%w\nTo learn the outcome, %s", err, advice)
	case isRefusal && (id.IdempotencyKey != "" || command.Flags().Changed("request-id")):
		return fmt.Errorf("%w\nThis attempt had no effect; an earlier one may have been applied. To learn the outcome, %s", err, advice)
	}
	return err
}
