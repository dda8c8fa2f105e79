package command

import (
	"bytes"
	"encoding/hex"
	"math"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestAdditionsAfterReleasedCommitNeedVersion6(t *testing.T) {
	buildBatch := func(stream RestoreStream) Command {
		return RestoreArguments{Step: RestoreChainedRecords, BackupID: 1, Records: RestoreBatch{Stream: stream}.AppendTo(nil)}.BuildCommand()
	}
	createAccount := CreateAccountArguments{Asset: "USD"}.BuildCommand(sampleKey)
	for name, request := range map[string]Command{
		"account":            createAccount,
		"Resolve of account": createAccount.BuildResolve(),
		"list of holds":      {Kind: ListHolds},
		"default asset":      BuildSetDefaultAsset("USD"),
		"legs":               {Kind: Transfer, Value: []byte{1}},
		"Resolve of legs":    new(Command{Kind: Transfer, Value: []byte{1}}).BuildResolve(),
		"scope":              {Kind: Void, Scope: ClosingScope{}.AppendPrefix("a", true)},
		"imported account":   {Kind: Import, Import: ImportArguments{Absent: AbsentRefused, IsAccount: true}},
		"tracked row":        {Kind: Import, Import: ImportArguments{Absent: AbsentCreated}},
		"tracked run":        BeginImportArguments{Tracking: TrackingBegins}.BuildCommand(),
		"wide stream":        buildBatch(math.MaxUint16 + 1),
	} {
		if request.GetMinVersion() != protocol.Version6 {
			t.Errorf("%s needs version %d, expected 6", name, request.GetMinVersion())
		}
	}
	for name, request := range map[string]Command{
		"untracked row": {Kind: Import, Import: ImportArguments{Absent: AbsentAlwaysCreated}},
		"untracked run": BeginImportArguments{}.BuildCommand(),
		"narrow stream": buildBatch(math.MaxUint16),
	} {
		if request.GetMinVersion() != protocol.Version5 {
			t.Errorf("%s needs version %d, expected 5", name, request.GetMinVersion())
		}
	}
}

func TestClientOfVersion5GetsChangesWithoutLegs(t *testing.T) {
	change := Change{Key: []byte("a"), Version: 2, Kind: "put", Delta: -1, Value: []byte("v"), TimeMs: 3}
	released := change.AppendTo(nil)
	const releasedHex = "0161020370757401000001017600060000" // by commit cc1d362a
	if hex.EncodeToString(released) != releasedHex {
		t.Errorf("the change is encoded as %x, expected %s", released, releasedHex)
	}
	change.Legs = []KeyLeg{{Index: 1, Counterparty: []byte("b"), Amount: 1}}
	for kind, encodePage := range map[Kind]func(changes []byte) []byte{
		ListChanges: func(changes []byte) []byte { return EncodeChangePage(changes, ChangeCursor{BeforePosition: 7}, 9) },
		ReadFeed:    func(changes []byte) []byte { return new(FeedPage{Changes: changes, HasMore: true}).Encode() },
	} {
		result := Result{Value: encodePage(change.AppendTo(change.AppendTo(nil)))}
		expected := encodePage(bytes.Repeat(released, 2))
		if !bytes.Equal(result.OmitLegs(kind).Value, expected) {
			t.Errorf("the page of %v is %x, expected %x", kind, result.OmitLegs(kind).Value, expected)
		}
	}
}
