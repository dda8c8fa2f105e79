package command

import (
	"bytes"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestMetadataIsValidatedAndNeedsVersion5(t *testing.T) {
	write := Command{Kind: Delete, Key: []byte("key"), RequestID: NewRequestID(), Condition: Condition{Overwrite: true}}
	for metadata, expected := range map[string]string{
		strings.Repeat("é", MaxMetadataBytes/2): "",
		strings.Repeat("x", MaxMetadataBytes+1): "metadata has 257 bytes; the limit is 256",
		"\xff":                                  "metadata is not valid UTF-8",
	} {
		write.Metadata = []byte(metadata)
		if err := write.Validate(MaxValueBytes); (err == nil) != (expected == "") || err != nil && err.Error() != expected {
			t.Errorf("Validate returned %v, expected %q", err, expected)
		}
	}
	message := write.RefuseVersion(protocol.Version4).Message
	if write.GetMinVersion() != protocol.Version5 || !strings.HasPrefix(message, "metadata requires protocol version 5") {
		t.Errorf("the minimum version is %d, and the refusal %q", write.GetMinVersion(), message)
	}
}

func TestTextOfIdempotencyKeyIsSentOnlyIfAnnotated(t *testing.T) {
	write := Command{Kind: Add, Key: []byte("key")}
	if err := write.SetIdempotencyKey("order-1"); err != nil {
		t.Fatal(err)
	}
	if bytes.Contains(write.AppendTo(nil), []byte("order-1")) || write.GetMinVersion() >= protocol.Version5 {
		t.Fatal("a write without an annotation has no encoding of protocol version 4")
	}
	write.AnnotateIdentity()
	var decoded Command
	if err := decoded.Decode(write.AppendTo(nil)); err != nil || string(decoded.IdempotencyKey) != "order-1" || decoded.GetMinVersion() != protocol.Version5 {
		t.Fatalf("the decoded write is %+v, error %v", decoded, err)
	}
}

func TestTimeIsOnlyTheLeaders(t *testing.T) {
	hold := Command{Kind: Transfer, Key: []byte("a"), RequestID: NewRequestID(), Transfer: TransferArguments{Destination: []byte("b"), Amount: 1}}
	checked := AppendChecked(nil, hold.AppendTo(nil), Check{LastTail: 7})
	for _, encoded := range [][]byte{hold.AppendTo(nil), checked} {
		timed := AppendTimed(nil, AppendTimed(nil, encoded, 5), 1_800_000_000_123)
		var decoded Command
		if err := decoded.Decode(timed); err != nil || decoded.GetTimeMs(timed) != 1_800_000_000_123 {
			t.Fatalf("the time is %d, error %v", decoded.GetTimeMs(timed), err)
		}
		if !bytes.Equal(decoded.AppendTo(nil), hold.AppendTo(nil)) || !bytes.Equal(AppendChecked(nil, timed, PeekCheck(timed)), encoded) {
			t.Error("the time has changed the write or its check")
		}
		if decoded.Validate(MaxValueBytes) == nil {
			t.Error("a caller's command with a time is valid")
		}
	}
}
