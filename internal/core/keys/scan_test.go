package keys_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestEqualHashKeysAreLimitedAndScannedTogether(t *testing.T) {
	shard, value := kvtest.NewShard(), make([]byte, command.MaxValueBytes)
	for number := range keys.MaxEqualHashKeys {
		kvtest.AssertResult(t, shard.OverwriteKey(kvtest.BuildCollidingKey(number), value), command.Result{Version: uint64(number + 1)})
	}
	kvtest.AssertResult(t, shard.OverwriteKey(kvtest.BuildCollidingKey(-1), nil), command.Result{Status: command.StatusInvalid})
	if page := shard.ScanPage(t, "", 0, 1); len(page.Entries) != keys.MaxEqualHashKeys || !page.Done {
		t.Fatalf("page has %d entries, done %v; expected %d, true", len(page.Entries), page.Done, keys.MaxEqualHashKeys)
	}
}

func TestScanBoundsWorkAndBytes(t *testing.T) {
	shard := kvtest.NewShard()
	for number := range 10000 {
		shard.OverwriteKey(kvtest.FormatAccountKey(number), make([]byte, 200))
	}
	if page := shard.ScanPage(t, "missing", 0, 10); page.Done || len(page.Entries) > 0 {
		t.Fatalf("page has %d entries, done %v; expected an empty, unfinished page", len(page.Entries), page.Done)
	}
	if count := len(shard.ScanPage(t, "", 0, 10).Entries); count != 10 {
		t.Fatalf("page has %d entries, expected the limit of 10", count)
	}
	if count := len(shard.ScanPage(t, "", 0, command.MaxScanLimit).Entries); count > keys.MaxScanBytes/200 {
		t.Fatalf("page has %d values of 200 bytes; the limit is %d bytes", count, keys.MaxScanBytes)
	}
	if count := len(shard.ScanAll(t, "account/00001", 300)); count != 1000 {
		t.Fatalf("scan returned %d entries, expected 1000", count)
	}
}
