package wire

import (
	"reflect"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

func TestResponsesRoundTrip(t *testing.T) {
	results := []command.Result{{Version: 7, Value: []byte("100")}, {Status: command.StatusRedirect, Leader: 3}}
	var frame []byte
	for index := range results {
		frame = AppendResponse(frame, uint64(index)<<60, &results[index])
	}
	reader := codec.NewReader(frame)
	for index, expected := range results {
		var response Response
		var actual command.Result
		if response.Decode(&reader) != nil || actual.Decode(response.Body) != nil || response.ID != uint64(index)<<60 || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("response %d has ID %d and result %+v, expected %+v", index, response.ID, actual, expected)
		}
	}
	if err := reader.Finish(); err != nil {
		t.Fatal(err)
	}
}

// FuzzDecode checks that both decoders terminate and that a decoded request survives a round trip.
func FuzzDecode(f *testing.F) {
	f.Add((&Request{ID: 1 << 40, Shard: 9, Flags: FlagRelay, Body: []byte("body")}).AppendTo(nil))
	f.Add(AppendResponse(nil, 5, &command.Result{Message: "text"}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for reader := codec.NewReader(frame); reader.Len() > 0; {
			_ = new(Response).Decode(&reader)
		}
		var request, decoded Request
		for reader := codec.NewReader(frame); request.Decode(&reader) == nil; {
			encoded := codec.NewReader(request.AppendTo(nil))
			if err := decoded.Decode(&encoded); err != nil || !reflect.DeepEqual(decoded, request) {
				t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, request)
			}
		}
	})
}
