package command

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"bunting.example/wqkv/internal/core/quorum"
)

var (
	sampleID       = BuildRequestID(1_800_000_000_000, 1, 2)
	sampleKey      = []byte("account/00001234")
	sampleCommands = []Command{
		{Kind: Get, Key: sampleKey},
		{Kind: Scan, Key: []byte{}, Scan: ScanArguments{Cursor: math.MaxUint64, Limit: MaxScanLimit}},
		{Kind: Put, Key: sampleKey, RequestID: sampleID, Value: []byte("42"), Condition: Condition{ExpectedVersion: 1 << 40}},
		{Kind: Delete, Key: sampleKey, RequestID: sampleID, Condition: Condition{Overwrite: true}},
		{Kind: Add, Key: sampleKey, RequestID: sampleID, Add: AddArguments{Delta: math.MinInt64, MaxBalance: NoMaxBalance}},
		{Kind: Add, Key: sampleKey, RequestID: sampleID, Add: AddArguments{Create: true, Delta: 5, MinBalance: -9, MaxBalance: -1}},
		ExpireArguments{HorizonMs: 1 << 41}.BuildCommand(),
		FenceArguments{HorizonMs: 7, VersionFloor: MaxVersionFloor}.BuildCommand(),
		{
			Kind: Add, Flags: FlagDefaultMinimum | FlagIdempotencyKey, Key: sampleKey, RequestID: RequestID{1},
			Add: AddArguments{Delta: 5, MaxBalance: -1},
		},
		{Kind: Resolve, Key: sampleKey, RequestID: sampleID, FirstSentMs: 1 << 41},
		{
			Kind: Transfer, Key: sampleKey, RequestID: sampleID, ShardCount: 128,
			Transfer: TransferArguments{Destination: []byte("b"), Amount: math.MaxInt64, MinBalance: -5, HoldTimeoutMs: 9},
		},
		{Kind: Capture, Key: sampleKey, RequestID: sampleID, ShardCount: 1 << 16, Capture: CaptureArguments{Amount: 3}},
		{Kind: Void, Key: sampleKey, RequestID: sampleID},
		{
			Kind: Credit, Key: sampleKey,
			Credit: CreditArguments{Amount: 3, Delivery: Delivery{Peer: 7, Sequence: 1 << 40, Floor: 1<<40 - MaxLinkTransfers + 1}},
		},
		RefundArguments{Delivery: Delivery{Peer: 7, Sequence: 3, Reason: ReasonDestinationOverflow, IsUnanswered: true}}.BuildCommand(sampleKey),
		{Kind: Settle, Key: []byte{}, Value: AppendSettlement(nil, Delivery{Peer: 7, Sequence: 3})},
		{Kind: Release, Key: sampleKey, Value: []byte("identity")},
		AdvanceArguments{ClockMs: 5, RetentionMs: 6, UnixMs: 7}.BuildCommand(),
	}
)

// assertDecodesExactly checks that decode accepts encoded, but no prefix or extension of it.
func assertDecodesExactly(t *testing.T, encoded []byte, decode func([]byte) error) {
	t.Helper()
	for size := range encoded {
		if decode(encoded[:size]) == nil {
			t.Fatalf("accepted %d of %d bytes", size, len(encoded))
		}
	}
	if decode(append(encoded, 0)) == nil {
		t.Fatal("accepted a trailing byte")
	}
	if err := decode(encoded); err != nil {
		t.Fatal(err)
	}
}

func TestCommandRoundTrip(t *testing.T) {
	var actual Command
	for _, expected := range sampleCommands {
		encoded := expected.AppendTo(nil)
		assertDecodesExactly(t, encoded, actual.Decode)
		if expected.Key == nil {
			expected.Key = []byte{}
		}
		if err := actual.Validate(MaxValueBytes); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v (validation error %v), expected %+v", actual, err, expected)
		}
		if count := testing.AllocsPerRun(10, func() { _ = actual.Decode(encoded) }); count > 0 {
			t.Errorf("%v: Decode made %v allocations, expected 0", expected.Kind, count)
		}
	}
}

func TestResultRoundTrip(t *testing.T) {
	var actual Result
	for _, expected := range []Result{
		{Status: StatusRejected, Reason: ReasonOverflow, Version: 9, Balance: -3, Value: []byte("value")},
		{Status: StatusRedirect, Message: "not the leader", Leader: math.MaxUint64, Members: []quorum.NodeID{1, 2}},
		{Status: StatusUnavailable, Refusal: RefusalNoQuorum, Members: []quorum.NodeID{1}},
		{Version: 3, Successor: math.MaxUint64},
		{},
	} {
		assertDecodesExactly(t, expected.AppendTo(nil), actual.Decode)
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, expected %+v", actual, expected)
		}
	}
}

func TestScanPageRoundTrip(t *testing.T) {
	expected := ScanPage{Entries: []ScanEntry{{Key: sampleKey, Value: []byte("1"), Version: 300}}, NextCursor: 8}
	encoded := FinishScanPage(AppendScanEntry(nil, sampleKey, []byte("1"), 300), 8, false)
	var actual ScanPage
	if err := actual.Decode(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
	}
	if actual.Decode(encoded[:len(encoded)-1]) == nil {
		t.Error("accepted a truncated page")
	}
}

func TestValidateNamesInvalidArgument(t *testing.T) {
	for expected, invalid := range map[string]Command{
		"unknown command kind": {Key: sampleKey},
		"key is empty":         {Kind: Get},
		"key has 513 bytes":    {Kind: Get, Key: make([]byte, MaxKeyBytes+1)},
		"UTF-8":                {Kind: Get, Key: []byte{0xff}},
		"limit is 0":           {Kind: Scan},
		"version floor":        FenceArguments{VersionFloor: MaxVersionFloor + 1}.BuildCommand(),
		"value has 65537":      {Kind: Put, Key: sampleKey, RequestID: sampleID, Value: make([]byte, MaxValueBytes+1)},
		"mutually exclusive": {
			Kind: Put, Key: sampleKey, RequestID: sampleID,
			Condition: Condition{Overwrite: true, ExpectedVersion: 1},
		},
		"exceeds max_balance": {Kind: Add, Key: sampleKey, RequestID: sampleID, Add: AddArguments{MinBalance: 1}},
		"request_id is req":   {Kind: Delete, Key: sampleKey},
		"from is empty":       {Kind: Void, RequestID: sampleID},
		"to has 0 bytes":      {Kind: Transfer, Key: sampleKey, RequestID: sampleID, Transfer: TransferArguments{Amount: 1}},
		"the same key": {
			Kind: Transfer, Key: sampleKey, RequestID: sampleID,
			Transfer: TransferArguments{Destination: sampleKey, Amount: 1},
		},
		"amount is 0": {
			Kind: Transfer, Key: sampleKey, RequestID: sampleID,
			Transfer: TransferArguments{Destination: []byte("b")},
		},
		"amount is -1": {
			Kind: Transfer, Key: sampleKey, RequestID: sampleID,
			Transfer: TransferArguments{Destination: []byte("b"), Amount: -1},
		},
		"amount is -2":   {Kind: Capture, Key: sampleKey, RequestID: sampleID, Capture: CaptureArguments{Amount: -2}},
		"version 4 UUID": {Kind: Delete, Key: sampleKey, RequestID: RequestID(uuid.New())},
	} {
		if err := invalid.Validate(MaxValueBytes); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestNewRequestIDIsUUIDv7(t *testing.T) {
	id := NewRequestID()
	standard := uuid.UUID(id)
	standardMs := time.Unix(standard.Time().UnixTime()).UnixMilli()
	if standard.Version() != 7 || standard.Variant() != uuid.RFC4122 || standardMs != id.UnixMilli() || id == NewRequestID() {
		t.Errorf("%v is not a unique UUIDv7 with timestamp %d", id, id.UnixMilli())
	}
	if parsed, err := ParseRequestID(id.String()); err != nil || parsed != id {
		t.Errorf("ParseRequestID = %v, %v; expected %v", parsed, err, id)
	}
	for _, text := range []string{"", "text", uuid.NewString()} {
		if _, err := ParseRequestID(text); err == nil {
			t.Errorf("ParseRequestID accepted %q", text)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, sample := range sampleCommands {
		f.Add(sample.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = new(Result).Decode(encoded), new(ScanPage).Decode(encoded)
		kind, id, keyHash := PeekKind(encoded), PeekRequestID(encoded), HashEncodedKey(encoded)
		var decoded, reencoded Command
		if decoded.Decode(encoded) != nil {
			return
		}
		if kind != decoded.Kind || id != decoded.RequestID || keyHash != HashKey(decoded.Key) {
			t.Errorf("peeked %v, %v, %#x; decoded %+v", kind, id, keyHash, decoded)
		}
		if err := reencoded.Decode(decoded.AppendTo(nil)); err != nil || !reflect.DeepEqual(reencoded, decoded) {
			t.Errorf("round trip gave %+v, %v; expected %+v", reencoded, err, decoded)
		}
	})
}
