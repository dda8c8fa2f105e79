package node

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
)

// requiresFirstSend closes the last way in which a resend applies twice: a forgotten idempotency key without
// first_sent_at. It is off because every retention is finite, so it would refuse all programs that omit the field.
// Turn it on once idempotency_retention is unlimited by default; see journal/identity-timestamps.md.
const requiresFirstSend = false

// checkFirstSend returns the refusal of a keyed write without first_sent_at, if the cluster can forget its key, or nil.
// An upgraded cluster accepts such writes until its operator raises api_version.
func checkFirstSend(request *command.Command, settings placement.Settings) *command.Result {
	isUndated := request.Kind.HasOwnIdentity() && request.HasIdempotencyKey() && request.FirstSentMs == 0
	retention := settings.GetIdempotencyRetention()
	if !isUndated || retention == placement.UnlimitedRetention || settings.GetAPIVersion() == placement.OldAPIVersion {
		return nil
	}
	return buildRefusal(command.StatusInvalid, "first_sent_at is required with idempotency_key, because idempotency_retention is %v: "+
		"store the time of the write's first send, and pass it with every attempt", retention)
}
