package command

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/archive"
)

func buildCheckedWrites() []Command {
	id := BuildRequestID(1000, 0, 1)
	hold := Command{
		Kind: Transfer, Key: []byte("a"), RequestID: id, ShardCount: 1,
		Transfer: TransferArguments{Destination: []byte("b"), Amount: 1, HoldTimeoutMs: 5000},
	}
	dated := Command{Kind: Add, Key: []byte("a"), RequestID: id, Flags: FlagIdempotencyKey, FirstSentMs: 77, Add: AddArguments{MaxBalance: NoMaxBalance}}
	return []Command{hold, dated, dated.BuildResolve(), {Kind: Void, Key: []byte("a"), RequestID: id}}
}

func TestCheckChangesNothingElseInWrite(t *testing.T) {
	records := []archive.Record{{Hash: 7, Body: []byte("newer")}, {Hash: 7, Body: []byte("older")}}
	check := Check{LastTail: 300}
	for _, record := range records {
		check.AddRecord(record)
	}
	for _, write := range buildCheckedWrites() {
		plain := write.AppendTo(nil)
		checked := AppendChecked(nil, AppendChecked(nil, plain, Check{LastTail: 1}), check)
		found := PeekCheck(checked)
		if found.LastTail != check.LastTail || !reflect.DeepEqual(slices.Collect(found.IterateRecords), records) {
			t.Errorf("the %v has the check %+v, expected %+v", write.Kind, found, check)
		}
		if !NeedsCheck(plain) || !NeedsCheck(checked) || HashEncodedKey(checked) != HashKey(write.Key) || PeekIdentityMs(checked) != PeekIdentityMs(plain) {
			t.Errorf("the check hides a field of the %v", write.Kind)
		}
		var decoded Command
		if decoded.Decode(checked) != nil || !bytes.Equal(decoded.AppendTo(nil), plain) || !bytes.Equal(AppendChecked(nil, checked, Check{}), plain) {
			t.Errorf("the checked %v decodes to %+v", write.Kind, decoded)
		}
	}
}

func TestCallerCannotSupplyCheck(t *testing.T) {
	for _, write := range buildCheckedWrites() {
		var decoded Command
		if err := decoded.Decode(AppendChecked(nil, write.AppendTo(nil), Check{LastTail: 1})); err != nil {
			t.Fatal(err)
		}
		if err := decoded.Validate(MaxValueBytes); !errors.Is(err, errCheckedByCaller) {
			t.Errorf("Validate of a checked %v returned %v, expected %v", write.Kind, err, errCheckedByCaller)
		}
	}
}

func TestMalformedCheckIsNotDecoded(t *testing.T) {
	write := buildCheckedWrites()[0]
	get := Command{Kind: Get, Key: write.Key}
	for name, encoded := range map[string][]byte{
		"truncated record": AppendChecked(nil, write.AppendTo(nil), Check{LastTail: 1, records: []byte{1, 2, 3}}),
		"read":             AppendChecked(nil, get.AppendTo(nil), Check{LastTail: 1}),
	} {
		if new(Command).Decode(encoded) == nil {
			t.Errorf("Decode accepted the check of a %s", name)
		}
	}
}
