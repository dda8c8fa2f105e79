package replica_test

import (
	"bytes"
	"reflect"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

func TestVariantBitHasOneMeaningPerKind(t *testing.T) {
	const variantBit = 0x40
	for _, expected := range []replica.Message{
		{Kind: replica.Append, SuccessorNumber: 3},
		{Kind: replica.PreVote, IsPoll: true},
		{Kind: replica.PreVoteReply, IsLeaderless: true},
		{Kind: replica.VoteReply, IsLeaderless: true},
		{Kind: replica.CampaignHint, NamesSuccessor: true},
	} {
		encoded := expected.AppendTo(nil)
		if header := byte(expected.Kind) | variantBit; encoded[0] != header {
			t.Errorf("%+v has header %#x, expected %#x", expected, encoded[0], header)
		}
		var decoded replica.Message
		reader := codec.NewReader(encoded)
		decoded.Decode(&reader)
		decoded.Payload = nil
		if err := reader.Finish(); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
	}
}

// Released versions act on a Handover only if their term and the end of their log are the message's.
func TestExtensionIsHandoverThatNoLogMatches(t *testing.T) {
	for _, expected := range []replica.Message{
		{Kind: replica.RecoveryQuery, Shard: 3, Term: 2, Position: replica.Position{Term: 2, Index: 9}, Payload: []byte{1}},
		{Kind: replica.RecoveryReply, Shard: 3, IsRelayed: true, Payload: []byte{1}},
		{Kind: replica.AppendReply, Shard: 3, Term: 2, Accepted: true, BootID: 1, Flags: quorum.Unflushed, Payload: []byte{1}},
	} {
		wrapper := (&replica.Message{Kind: replica.Handover, Shard: 3, Position: replica.Position{Index: 1}}).AppendTo(nil)
		encoded := expected.AppendTo(nil)
		payload, isWrapped := bytes.CutPrefix(encoded, wrapper[:len(wrapper)-1])
		if !isWrapped || int(payload[0]) != len(payload)-1 {
			t.Errorf("%+v is encoded as %x, expected %x with a payload", expected, encoded, wrapper)
		}
		var decoded replica.Message
		reader := codec.NewReader(encoded)
		if decoded.Decode(&reader); reader.Finish() != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, reader.Err(), expected)
		}
	}
}
