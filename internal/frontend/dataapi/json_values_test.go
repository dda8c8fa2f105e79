package dataapi

import (
	"encoding/json"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/frontend/port"
	_ "bunting.example/wqkv/internal/testsupport/rapidseed"
)

func TestReadResponsesMatchProtoJSON(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, value := rapid.String().Draw(t, "key"), rapid.SliceOf(rapid.Byte()).Draw(t, "value")
		version, found, count := rapid.Uint64().Draw(t, "version"), rapid.Bool().Draw(t, "found"), rapid.IntRange(0, 2).Draw(t, "count")
		for _, message := range []proto.Message{
			&wqkvv1.GetResponse{Found: found, Value: value, Version: version},
			&wqkvv1.BatchGetResponse{Results: []*wqkvv1.BatchGetResult{{Key: key, Found: found, Value: value, Version: version}, {}}[:count]},
			&wqkvv1.ScanResponse{Entries: []*wqkvv1.Entry{{Key: key, Value: value, Version: version}, {}}[:count], Cursor: key},
		} {
			actual, _ := appendReadResponse(nil, message)
			expected, err := port.JSONOptions.Marshal(message)
			var actualFields, expectedFields map[string]any
			if err != nil || json.Unmarshal(actual, &actualFields) != nil || json.Unmarshal(expected, &expectedFields) != nil || !reflect.DeepEqual(actualFields, expectedFields) {
				t.Fatalf("%T is encoded as %s, expected %s (error %v)", message, actual, expected, err)
			}
		}
	})
}
