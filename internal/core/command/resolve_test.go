package command

import (
	"bytes"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestResolveCarriesItsWrite(t *testing.T) {
	for _, write := range []Command{
		{Kind: Put, Value: bytes.Repeat([]byte("v"), MaxValueBytes), Condition: Condition{ExpectedVersion: 7}},
		{Kind: Delete, Condition: Condition{Overwrite: true}},
		{Kind: Add, Flags: FlagDefaultMinimum, Add: AddArguments{Create: true, Delta: 5, MaxBalance: 9}},
		{Kind: Transfer, Transfer: TransferArguments{Destination: []byte("to"), Amount: 3, MinBalance: -4, HoldTimeoutMs: 5}},
		{Kind: Capture, Capture: CaptureArguments{Amount: 2}},
		{Kind: Void},
	} {
		for _, firstSentMs := range []int64{0, 1234} {
			write.Key = []byte("key")
			write.FirstSentMs = firstSentMs
			if err := write.SetIdempotencyKey("order"); err != nil {
				t.Fatal(err)
			}
			resolve := write.BuildResolve()
			var decoded Command
			if err := decoded.Decode(resolve.AppendTo(nil)); err != nil || decoded.Validate(MaxValueBytes) != nil {
				t.Fatalf("the Resolve of a %v is malformed or invalid: %v", write.Kind, err)
			}
			if carried := decoded.GetResolvedWrite(); !bytes.Equal(carried.AppendTo(nil), write.AppendTo(nil)) {
				t.Errorf("the Resolve of a %v carries other arguments", write.Kind)
			}
			if decoded.Kind != Resolve || decoded.GetMinVersion() != protocol.Version5 {
				t.Errorf("the Resolve of a %v is a %v of version %d, expected a resolve of version 5", write.Kind, decoded.Kind, decoded.GetMinVersion())
			}
		}
	}
}

func TestResolveOfAnotherKindIsMalformed(t *testing.T) {
	var decoded Command
	for _, kind := range []Kind{0, Get, Import, Resolve, Credit, Release} {
		write := Command{Kind: kind, Key: []byte("key"), RequestID: NewRequestID()}
		if resolve := write.BuildResolve(); decoded.Decode(resolve.AppendTo(nil)) == nil {
			t.Errorf("the Resolve of a %v was decoded", kind)
		}
	}
	flagged := Command{Kind: Add, Flags: FlagResolvedWrite, Key: []byte("key"), RequestID: NewRequestID()}
	if decoded.Decode(flagged.AppendTo(nil)) == nil {
		t.Error("an Add with FlagResolvedWrite was decoded")
	}
}
