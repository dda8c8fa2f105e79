package replica_test

import (
	"reflect"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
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
