package dataapi

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// FuzzStreamRequestMatchesGeneratedCode checks that whatever would be started is what the protobuf library decodes.
func FuzzStreamRequestMatchesGeneratedCode(f *testing.F) {
	seed, err := proto.Marshal(&wqkvv1.StreamRequest{
		Operations: []*wqkvv1.StreamOperation{buildGetOperation(1<<63, "k"), buildAddOperation(0, "k")}, Timeout: durationpb.New(time.Second),
	})
	requireNoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		operations, _, err := parseStreamRequest(data, nil)
		if err != nil {
			return
		}
		for _, operation := range operations {
			id, encoded, err := parseOperation(operation)
			if err != nil {
				continue
			}
			request, expected := streamMethods[encoded.number].newRequest(), new(wqkvv1.StreamOperation)
			if decodeRequest(encoded.content, request) != nil {
				continue
			}
			requireNoError(t, proto.Unmarshal(operation, expected))
			reflected := expected.ProtoReflect()
			if id != expected.Id || !proto.Equal(request, reflected.Get(reflected.WhichOneof(requestOneof)).Message().Interface()) {
				t.Errorf("operation %d is {%v}, expected {%v}", id, request, expected)
			}
		}
	})
}
