package replica

import (
	"bytes"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
)

func TestExtendedMessageFollowsEarlierBytesWithoutAnAllocation(t *testing.T) {
	prefix := []byte("earlier messages")
	message := Message{Kind: SharedReadRequest, Shard: 3, RPCID: 7, Payload: bytes.Repeat([]byte("payload "), 40)}
	// The capacities make the buffer grow in the payload, in the wrapper and not at all.
	for capacity := len(prefix); capacity < 1024; capacity++ {
		encoded := message.AppendTo(append(make([]byte, 0, capacity), prefix...))
		rest, hasPrefix := bytes.CutPrefix(encoded, prefix)
		reader := codec.NewReader(rest)
		var decoded Message
		decoded.Decode(&reader)
		if err := reader.Finish(); err != nil || !hasPrefix || decoded.Kind != message.Kind || !bytes.Equal(decoded.Payload, message.Payload) {
			t.Fatalf("capacity %d: %q decodes to %+v with error %v, expected the prefix and %+v", capacity, encoded, decoded, err, message)
		}
	}
	buffer := make([]byte, 0, 1024)
	if allocationCount := testing.AllocsPerRun(10, func() { buffer = message.AppendTo(buffer[:0]) }); allocationCount > 0 {
		t.Errorf("AppendTo allocates %v times, expected 0", allocationCount)
	}
}
