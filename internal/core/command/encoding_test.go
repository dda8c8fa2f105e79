package command

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
)

func buildAnchoredAdvance() Command {
	advance := AdvanceArguments{ClockMs: 5, RetentionMs: 6, UnixMs: 7}
	advance.SetAnchor(ClockAnchor{8, 9}, 10)
	advance.SetWallTime(WallTime{UnixMs: 11, UncertaintyMs: 12, MayFollowGap: true, TracksRequestIDs: true})
	return advance.BuildCommand()
}

// The expected bytes are the output of commit ef65440. "ID" stands for sampleID.
func TestEncodingsEqualVersion4(t *testing.T) {
	key := []byte("k")
	value := []byte("v")
	delivery := Delivery{Peer: 1, Sequence: 2}
	credited := Delivery{Peer: 2, Sequence: 7, Floor: 4, SnapshotNumber: 5, StampMs: 6, IdentityHash: 8}
	refused := Delivery{Peer: 2, Sequence: 3, SnapshotNumber: 4, IsUnanswered: true, Reason: ReasonDestinationOverflow}
	for expected, request := range map[string]Command{
		"01016b":                   {Kind: Get, Key: key},
		"02016b010000000000000002": {Kind: Scan, Key: key, Scan: ScanArguments{Cursor: 1, Limit: 2}},
		"14016b02":                 {Kind: Turn, Key: key, Turn: TurnArguments{TurnEnd}},
		"23016bID00ac020176": {
			Kind: Put, Flags: FlagSmallOutcome, Key: key, Value: value, Condition: Condition{ExpectedVersion: 300},
		},
		"03016bID02010000000000000000000000000000000176": {
			Kind: Put, Key: key, Value: value, Condition: Condition{ExpectedDigest: ValueDigest{1}},
		},
		"c5016bID010203fcffffffffffffff7f": {
			Kind: Add, Flags: FlagDefaultMinimum | FlagIdempotencyKey, Key: key,
			Add: AddArguments{Create: true, Delta: 1, MinBalance: -2, MaxBalance: 3},
		},
		"0b016bID01016402050405": {
			Kind: Transfer, Key: key, ShardCount: 1,
			Transfer: TransferArguments{Destination: []byte("d"), Amount: 2, MinBalance: -3, HoldTimeoutMs: 4, ClockMs: 5},
		},
		"04016bID0100":       {Kind: Delete, Key: key, Condition: Condition{Overwrite: true}},
		"08016bID0001020176": {Kind: Import, Key: key, Value: value, Import: ImportArguments{Create: true, BackupID: 2}},
		"0a016bID02":         {Kind: Resolve, Key: key, FirstSentMs: 1},
		"0c016bID010206":     {Kind: Capture, Key: key, ShardCount: 1, FirstSentMs: 3, Capture: CaptureArguments{Amount: 2}},
		"0d016bID01":         {Kind: Void, Key: key, FirstSentMs: -1},
		"0f000303010200":     {Kind: Settle, Value: AppendSettlement(nil, delivery), Settle: SettleArguments{3}},
		"10016b040203010a":   RefundArguments{refused}.BuildCommand(key),
		"11016b0176":         {Kind: Release, Key: key, Value: value},
		"160003010203":       {Kind: Suspend, Value: AppendSuspension(nil, delivery, SuspensionInDoubt)},
		"18000176":           {Kind: SetSecret, Value: value},
		"06000401":           ExpireArguments{HorizonMs: 2, KeepsGaps: true}.BuildCommand(),
		"07000403":           FenceArguments{HorizonMs: 2, VersionFloor: 3}.BuildCommand(),
		"150002":             StampArguments{UnixMs: 1}.BuildCommand(),
		"120005060e":         AdvanceArguments{ClockMs: 5, RetentionMs: 6, UnixMs: 7}.BuildCommand(),
		"1700000401000100":   LinkReset{Epoch: 1, KeepsWriteOffs: true}.BuildCommand(),
		"090000050101760403": RestoreArguments{
			Step: RestoreRecords, BackupID: 1, Records: value, HorizonMs: 2, RetentionMs: 3,
		}.BuildCommand(),
		"13001c01020000000000000003000000000000000000000000000000000001": SnapshotRequest{
			Step: SnapshotSavepoint, LeaseID: 2, Number: 3, IsBackup: true,
		}.BuildCommand(),
		"0e016b0502070301060800000000000000":         {Kind: Credit, Key: key, Credit: CreditArguments{credited, 1}},
		"120005060e0f0800000000000000120a1601180001": buildAnchoredAdvance(),
	} {
		request.RequestID = sampleID
		encoded := request.AppendTo(nil)
		actual := strings.Replace(hex.EncodeToString(encoded), hex.EncodeToString(sampleID[:]), "ID", 1)
		if actual != expected {
			t.Errorf("%v is encoded as %s, expected %s", request.Kind, actual, expected)
		}
		var decoded Command
		if err := decoded.Decode(encoded); err != nil || !bytes.Equal(decoded.AppendTo(nil), encoded) {
			t.Errorf("%s is decoded as %+v, %v", expected, decoded, err)
		}
	}
}

func TestHeaderHoldsEveryKindAndFlag(t *testing.T) {
	for kind := Kind(1); kind != 0; kind++ {
		for _, flags := range []Flags{0, shortHeaderFlags, 1 << 8, 1<<15 | FlagIdempotencyKey} {
			encoded := append(appendHeader(nil, kind, flags), 1, 'k')
			if PeekKind(encoded) != kind || PeekFlags(encoded) != flags || HashEncodedKey(encoded) != HashKey([]byte("k")) {
				t.Errorf("kind %d with flags %#x is read as kind %d with flags %#x", kind, flags, PeekKind(encoded), PeekFlags(encoded))
			}
		}
	}
}

func TestDecodeRefusesUnknownOrRedundantHeader(t *testing.T) {
	void := Command{Kind: Void, Key: sampleKey, RequestID: sampleID}
	body := void.AppendTo(nil)[1:]
	for name, header := range map[string][]byte{
		"a long header where the short one suffices": {longHeaderMark, byte(Void), 0},
		"an unknown flag": appendHeader(nil, Void, 1<<15),
		"an unknown kind": appendHeader(nil, 255, 0),
	} {
		if new(Command).Decode(append(header, body...)) == nil {
			t.Errorf("Decode accepted %s", name)
		}
	}
}

// A caller's command stays on its stack only while no method of the hot path passes a part of it to a function value.
func TestBuildingWriteDoesNotAllocate(t *testing.T) {
	buffer := make([]byte, 0, 256)
	count := testing.AllocsPerRun(10, func() {
		key := [...]byte{'k'}
		add := Command{Kind: Add, Key: key[:], RequestID: sampleID, Add: AddArguments{Delta: 1}}
		add.SetBounds(nil, nil)
		if add.Validate(MaxValueBytes) != nil || add.GetMinVersion() == 0 || len(add.AppendForCluster(buffer, 1)) == 0 {
			t.Error("the command is invalid")
		}
	})
	if count > 0 {
		t.Errorf("building an Add made %v allocations, expected 0", count)
	}
}
