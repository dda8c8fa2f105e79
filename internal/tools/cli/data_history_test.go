package cli

import (
	"slices"
	"strings"
	"testing"
	"time"
)

type jsonHistory struct {
	Changes       []jsonChange
	Cursor        string
	RetainedSince time.Time `json:"retained_since"`
}

func listKinds(changes []jsonChange) (kinds []string) {
	for _, change := range changes {
		kinds = append(kinds, string(change.Kind))
	}
	return kinds
}

func TestHistoryAndLookupCommands(t *testing.T) {
	startTestCluster(t, 5)
	const metadata = "a\tb\n\x1b[2J<script>"
	for _, arguments := range [][]string{
		{"put", "a", "100"},
		{"add", "b", "5", "--create"},
		{"transfer", "a", "b", "30", "--idempotency-key", "t1"},
		{"transfer", "a", "b", "30", "--idempotency-key", "t1"},
		{"resolve", "transfer", "a", "b", "30", "--idempotency-key", "t1"},
		{"hold", "a", "b", "20", "--idempotency-key", "h1", "--hold-timeout", "1h"},
		{"capture", "a", "--idempotency-key", "h1", "--amount", "15"},
		{"hold", "a", "b", "20", "--idempotency-key", "h\xff", "--hold-timeout", "1h"},
		{"void", "a", "--idempotency-key", "h\xff"},
		{"put", "a", "text", "--overwrite"},
		{"delete", "a", "--overwrite"},
	} {
		runCommand(t, exitSuccess, append(arguments, "--metadata", metadata)...)
	}
	requireSubstring(t, runCommand(t, exitUsage, "add", "b", "1", "--metadata", strings.Repeat("x", 257)).stderr, "metadata has 257 bytes")
	runCommand(t, exitFailedPrecondition, "transfer", "a", "b", "30", "--idempotency-key", "t1", "--metadata", "other")

	all := runJSONCommand[jsonHistory](t, exitSuccess, "history", "a")
	expectedKinds := []string{"delete", "put", "void", "hold", "capture", "hold", "transfer_out", "put"}
	if !slices.Equal(listKinds(all.Changes), expectedKinds) || all.Cursor != "" || all.RetainedSince.IsZero() {
		t.Fatalf("the history is %+v, expected the kinds %v", all, expectedKinds)
	}
	var balance int64
	for _, change := range slices.Backward(all.Changes) {
		balance += change.Delta
		if change.Metadata != metadata || change.Balance != nil && *change.Balance != balance || change.Time.Before(all.RetainedSince) {
			t.Errorf("the change is %+v, expected the metadata %q and the balance %d", change, metadata, balance)
		}
	}
	if text := all.Changes[1].Value; text == nil || *text != "text" || string(all.Changes[2].IdempotencyKeyBase64) != "h\xff" {
		t.Errorf("the changes are %+v, expected a value and an idempotency key in base64", all.Changes[1:3])
	}

	first := runJSONCommand[jsonHistory](t, exitSuccess, "history", "a", "--limit", "3")
	rest := runJSONCommand[jsonHistory](t, exitSuccess, "history", "a", "--limit", "0", "--cursor", first.Cursor)
	if len(first.Changes) != 3 || !slices.Equal(listKinds(append(first.Changes, rest.Changes...)), expectedKinds) {
		t.Errorf("the pages are %+v and %+v, expected the whole history", first, rest)
	}
	requireSubstring(t, runCommand(t, exitUsage, "history", "b", "--cursor", first.Cursor).stderr, "for this key")
	boundary := all.Changes[4].Time.Format(time.RFC3339Nano)
	newer := runJSONCommand[jsonHistory](t, exitSuccess, "history", "a", "--start-time", boundary)
	older := runJSONCommand[jsonHistory](t, exitSuccess, "history", "a", "--end-time", boundary)
	if len(newer.Changes) < 5 || len(newer.Changes)+len(older.Changes) != len(all.Changes) {
		t.Errorf("the time ranges have %d and %d changes, expected to divide %d", len(newer.Changes), len(older.Changes), len(all.Changes))
	}

	text := runCommand(t, exitSuccess, "history", "b", "--limit", "2")
	requireSubstring(t, text.stdout, `"a\tb\n\x1b[2J<script>"`)
	requireSubstring(t, text.stderr, "Continue with --cursor=")
	if lines := strings.Split(text.stdout, "\n"); len(lines) != 4 || !slices.Equal(strings.Fields(lines[2])[2:7], []string{"transfer_in", "+30", "35", "a", "t1"}) {
		t.Errorf("the output is %q, expected a header and two credits", text.stdout)
	}

	runCommand(t, exitSuccess, "settings", "set", "history_retention=off", "--confirm")
	for identity, expected := range map[string]string{"t1": "applied", "h1": "captured", "h\xff": "voided"} {
		if state := runJSONCommand[struct{ State string }](t, exitSuccess, "lookup", "a", "--idempotency-key", identity).State; state != expected {
			t.Errorf("%q has the state %s, expected %s", identity, state, expected)
		}
	}
	requireSubstring(t, runCommand(t, exitRejected, "lookup", "b", "--idempotency-key", "t1").stdout, "not_found")
	runCommand(t, exitUsage, "lookup", "a")
	// The write follows the shard's entry for the setting.
	runCommand(t, exitSuccess, "put", "a", "1")
	requireSubstring(t, runCommand(t, exitFailedPrecondition, "history", "a").stderr, "wqkv settings set history_retention=720h")
}

func TestImportGivesEachRowItsMetadata(t *testing.T) {
	startTestCluster(t, 5)
	arguments := []string{"import", writeImportFile(t, "account,balance\nalice,10\nbob,20\n"), "--expect-rows=2", "--expect-sum=30", "--metadata"}
	requireSubstring(t, runCommand(t, exitUsage, append(arguments, "\xff")...).stderr, "metadata is not valid UTF-8")
	runCommand(t, exitSuccess, append(arguments, "migration 7")...)
	for _, key := range []string{"alice", "bob"} {
		changes := runJSONCommand[jsonHistory](t, exitSuccess, "history", key).Changes
		if len(changes) != 1 || changes[0].Kind != "import" || changes[0].Metadata != "migration 7" {
			t.Errorf("the history of %s is %+v, expected one import with the metadata", key, changes)
		}
	}
}
