package cli

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// writeIdentity has one of its fields set.
type writeIdentity struct {
	RequestID      client.RequestID
	IdempotencyKey string
	// isGenerated means that the user has passed no identity.
	isGenerated bool
}

// jsonIdentity is a writeIdentity in JSON, whose strings cannot contain invalid UTF-8.
type jsonIdentity struct {
	RequestID            client.RequestID `json:"request_id,omitzero"`
	IdempotencyKey       string           `json:"idempotency_key,omitempty"`
	IdempotencyKeyBase64 []byte           `json:"idempotency_key_base64,omitempty"`
}

func (i writeIdentity) convertToJSON() jsonIdentity {
	if !utf8.ValidString(i.IdempotencyKey) {
		return jsonIdentity{IdempotencyKeyBase64: []byte(i.IdempotencyKey)}
	}
	return jsonIdentity{RequestID: i.RequestID, IdempotencyKey: i.IdempotencyKey}
}

// formatFlag returns text that a shell reads as this identity. It must end its line, so that no punctuation is copied with it.
func (i writeIdentity) formatFlag() string {
	switch {
	case i.IdempotencyKey == "":
		return "--request-id " + i.RequestID.String()
	case !isPrintable(i.IdempotencyKey): // shells disagree on the escapes
		return "the same idempotency key"
	}
	return "--idempotency-key=" + shellescape.Quote(i.IdempotencyKey)
}

func generateRequestID(isVersion8 bool) client.RequestID {
	id := command.NewRequestID()
	if isVersion8 {
		id = id.ConvertFor(protocol.Version5)
	}
	return client.RequestID(id)
}

// writeError carries the identity of a failed write to the JSON report.
type writeError struct {
	error
	identity writeIdentity
}

func (e writeError) Unwrap() error { return e.error }

// writeFlags are the flags of a command that writes, or that names a write.
type writeFlags struct {
	*clientFlags
	requestID, idempotencyKey string
	firstSentAt               time.Time
	// namesEarlierWrite is true if the identity is that of another write, and so already among the command's flags.
	namesEarlierWrite bool
}

func addIdentityFlags(command *cobra.Command, requestIDUsage, idempotencyKeyUsage string) *writeFlags {
	flags := &writeFlags{clientFlags: addClientFlags(command)}
	command.Flags().StringVar(&flags.requestID, "request-id", "", requestIDUsage)
	command.Flags().StringVar(&flags.idempotencyKey, "idempotency-key", "", idempotencyKeyUsage)
	command.Flags().TimeVar(&flags.firstSentAt, "first-sent-at", time.Time{}, []string{time.RFC3339},
		"with --idempotency-key: the RFC 3339 `time` at which that key was first sent; required if the cluster can forget keys")
	command.MarkFlagsMutuallyExclusive("request-id", "idempotency-key")
	return flags
}

func addWriteFlags(command *cobra.Command) *writeFlags {
	return addIdentityFlags(command, "`UUID` of the write; a repeat returns the first outcome (default: a new one)",
		"`text` of up to 255 bytes that names this one write, in place of --request-id; any later repeat returns the first outcome")
}

// addEarlierIdentityFlags requires the identity of an earlier write, which the help calls writeName.
func addEarlierIdentityFlags(command *cobra.Command, writeName string) *writeFlags {
	flags := addIdentityFlags(command, "`UUID` of the "+writeName, "idempotency `key` of the "+writeName)
	command.MarkFlagsOneRequired("request-id", "idempotency-key")
	flags.namesEarlierWrite = true
	return flags
}

// readIdentity generates a request ID if neither flag is given.
func (f *writeFlags) readIdentity(command *cobra.Command) (id writeIdentity, err error) {
	// The client would take this time for an absent one, and the write would silently be undated.
	if command.Flags().Changed("first-sent-at") && f.firstSentAt.IsZero() && !f.namesEarlierWrite {
		return id, newUsageError("--first-sent-at is %s, expected the time of the write's first send", f.firstSentAt.Format(time.RFC3339))
	}
	switch {
	case command.Flags().Changed("request-id"):
		id.RequestID, err = client.ParseRequestID(f.requestID)
	case !command.Flags().Changed("idempotency-key"):
		id.RequestID = client.NewRequestID()
		id.isGenerated = true
	}
	id.IdempotencyKey = f.idempotencyKey
	return id, err
}

// explainFailure adds to the error of a write its identity, and how to settle it.
func (f *writeFlags) explainFailure(id writeIdentity, err error) error {
	advice := "repeat the command, or run it under `wqkv resolve`"
	if !f.namesEarlierWrite {
		advice += ", with " + id.formatFlag()
	}
	isRefusal := errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrResourceExhausted)
	switch {
	case errors.Is(err, client.ErrUnknown):
		err = fmt.Errorf("%w\nTo learn the outcome, %s", err, advice)
	case isRefusal && !id.isGenerated:
		err = fmt.Errorf("%w\nThis attempt had no effect; an earlier one may have been applied. To learn the outcome, %s", err, advice)
	}
	return writeError{err, id}
}
