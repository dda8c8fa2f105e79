package command

import (
	"reflect"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
)

func TestResponsesRoundTrip(t *testing.T) {
	results := []Result{{Version: 7, Value: []byte("100")}, {Status: StatusRedirect, Leader: 3}}
	var frame []byte
	for index := range results {
		frame = AppendSessionResponse(frame, uint64(index)<<60, &results[index])
	}
	reader := codec.NewReader(frame)
	for index, expected := range results {
		var response SessionResponse
		var actual Result
		if response.Decode(&reader) != nil || actual.Decode(response.Body) != nil || response.ID != uint64(index)<<60 || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("response %d has ID %d and result %+v, expected %+v", index, response.ID, actual, expected)
		}
	}
	if err := reader.Finish(); err != nil {
		t.Fatal(err)
	}
}

// FuzzDecode checks that both decoders terminate and that a decoded request survives a round trip.
func FuzzDecodeSessionFrame(f *testing.F) {
	f.Add((&SessionRequest{ID: 7, Shard: 9, TimeoutMs: 150, Body: []byte("body")}).AppendTo(nil))
	f.Add((&SessionRequest{ID: 1 << 40, Shard: 9, Flags: SessionRelay, Body: []byte("body")}).AppendTo(nil))
	f.Add(AppendSessionResponse(nil, 5, &Result{Message: "text"}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for reader := codec.NewReader(frame); reader.Len() > 0; {
			_ = new(SessionResponse).Decode(&reader)
		}
		var request, decoded SessionRequest
		for reader := codec.NewReader(frame); request.Decode(&reader) == nil; {
			encoded := codec.NewReader(request.AppendTo(nil))
			if err := decoded.Decode(&encoded); err != nil || !reflect.DeepEqual(decoded, request) {
				t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, request)
			}
		}
	})
}
