package dataapi

import (
	"encoding/json"
	"reflect"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/port"
	_ "bunting.example/wqkv/internal/testsupport/rapidseed"
)

func TestReadResponsesMatchProtoJSON(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, value := rapid.String().Draw(t, "key"), rapid.SliceOf(rapid.Byte()).Draw(t, "value")
		version, found, count := rapid.Uint64().Draw(t, "version"), rapid.Bool().Draw(t, "found"), rapid.IntRange(0, 2).Draw(t, "count")
		if rapid.Bool().Draw(t, "isBalance") {
			value = strconv.AppendInt(nil, rapid.Int64().Draw(t, "balance"), 10)
		}
		change := command.Change{
			Key: []byte(key), Version: version, Kind: rapid.SampledFrom([]string{"add", command.SnapshotChangeKind}).Draw(t, "kind"),
			Delta: rapid.Int64().Draw(t, "delta"), HasBalance: found, Balance: int64(version), Value: value, Counterparty: []byte(key + "c"),
			TimeMs: rapid.Int64Range(0, 1<<32).Draw(t, "seconds")*1000 + rapid.Int64Range(0, 999).Draw(t, "milliseconds"),
			Origin: command.Origin{RequestID: command.RequestID{byte(count)}, IdempotencyKey: value, Metadata: []byte(key + "m")},
			Legs:   []command.KeyLeg{{Index: 3, Counterparty: []byte(key), Amount: 5}, {}}[:count],
		}
		for _, message := range []proto.Message{
			&wqkvv1.WatchResponse{Changes: convertChanges([]command.Change{change, {}}[:count]), Cursor: key, InSnapshot: found},
			&wqkvv1.GetResponse{Found: found, Value: value, Version: version, Balance: findBalance(value)},
			&wqkvv1.BatchGetResponse{Results: []*wqkvv1.BatchGetResult{{Key: key, Found: found, Value: value, Version: version, Balance: findBalance(value)}, {}}[:count]},
			&wqkvv1.ScanResponse{Entries: []*wqkvv1.Entry{{Key: key, Value: value, Version: version, Balance: findBalance(value)}, {}}[:count], Cursor: key},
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
