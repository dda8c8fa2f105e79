package command

import (
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestFirstSendOfWriteNeedsVersion5(t *testing.T) {
	const firstSentMs = 1_800_000_000_001
	for _, sample := range sampleCommands {
		if !sample.Kind.IsWrite() {
			continue
		}
		sample.Flags |= FlagIdempotencyKey
		sample.FirstSentMs = firstSentMs
		encoded := sample.AppendTo(nil)
		var decoded Command
		if err := decoded.Decode(encoded); err != nil || decoded.Flags != sample.Flags || decoded.GetIdentityMs() != firstSentMs {
			t.Errorf("%+v is decoded as %+v, %v", sample, decoded, err)
		}
		if PeekIdentityMs(encoded) != firstSentMs || PeekRequestID(encoded) != sample.RequestID {
			t.Errorf("%v: peeked the identity %v at %d", sample.Kind, PeekRequestID(encoded), PeekIdentityMs(encoded))
		}
		if sample.Kind.HasOwnIdentity() && sample.GetMinVersion() != protocol.Version5 {
			t.Errorf("%v needs version %d, expected 5", sample.Kind, sample.GetMinVersion())
		}
	}
}

func TestRequestIDIgnoresFirstSend(t *testing.T) {
	write := Command{Kind: Delete, Key: sampleKey, RequestID: sampleID, FirstSentMs: 5}
	if write.GetMinVersion() != protocol.Version4 || PeekIdentityMs(write.AppendTo(nil)) != sampleID.UnixMilli() {
		t.Errorf("the write needs version %d, and has the timestamp %d", write.GetMinVersion(), PeekIdentityMs(write.AppendTo(nil)))
	}
}

func TestFirstSendUpTo1970IsInvalid(t *testing.T) {
	for _, firstSentAt := range []time.Time{time.Unix(0, 0), time.Unix(-1, 0)} {
		write := Command{Kind: Delete, Flags: FlagIdempotencyKey, Key: sampleKey}
		write.SetFirstSend(firstSentAt)
		if err := write.Validate(MaxValueBytes); err == nil || !strings.Contains(err.Error(), "first_sent_at") {
			t.Errorf("the error for %v is %v, expected it to name first_sent_at", firstSentAt, err)
		}
	}
}

func TestUUIDv8NeedsVersion5(t *testing.T) {
	for version, expected := range map[protocol.Version]uuid.Version{protocol.Version4: 7, protocol.Version5: 8} {
		id, err := ParseRequestID(sampleID.ConvertFor(version).String())
		if err != nil || uuid.UUID(id).Version() != expected || id.UnixMilli() != sampleID.UnixMilli() {
			t.Errorf("the ID for version %d is %v, %v; expected a UUIDv%d of the same time", version, id, err, expected)
		}
		write := Command{Kind: Delete, Key: sampleKey, RequestID: id}
		if write.GetMinVersion() != version {
			t.Errorf("a write with %v needs version %d, expected %d", id, write.GetMinVersion(), version)
		}
	}
}
