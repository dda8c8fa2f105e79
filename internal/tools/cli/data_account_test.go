package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAccountCommands(t *testing.T) {
	startTestCluster(t, 5)
	created := runJSONCommand[jsonWriteResult](t, exitSuccess, "account", "create", "bank", "--asset", "USD", "--min-balance", "-100")
	runCommand(t, exitSuccess, "account", "create", "shop\u202e", "--asset", "USD", "--max-balance", "50")
	runCommand(t, exitSuccess, "account", "create", "fees", "--asset", "USD", "--credits-blocked")
	requireSubstring(t, runCommand(t, exitRejected, "account", "get", "missing").stderr, "not_found")
	requireSubstring(t, runCommand(t, exitUsage, "transfer", "bank", "fees", "1", "bank").stderr, "expected FROM TO AMOUNT [FROM TO AMOUNT]...")

	runCommand(t, exitSuccess, "put", "plain", "5")
	convert := []string{"account", "create", "plain", "--asset", "USD", "--convert"}
	requireSubstring(t, runCommand(t, exitUsage, append(convert, "--expected-version=1")...).stderr, "expected at most one of them")
	runCommand(t, exitSuccess, convert...)
	expectValue(t, "plain", "5")

	payment := []string{"bank", "shop\u202e", "30", "bank", "fees", "2"}
	rejected := runJSONCommand[jsonWriteResult](t, exitRejected, append([]string{"transfer"}, payment...)...)
	if rejected.Reason != "destination_credits_blocked" || *rejected.FailedLegIndex != 1 {
		t.Errorf("the transfer returned %+v, expected the rejection of leg 1", rejected)
	}
	update := []string{"account", "update", "fees", "--credits-blocked=false", "--idempotency-key=unblock"}
	runCommand(t, exitSuccess, update...)
	requireSubstring(t, runCommand(t, exitSuccess, append([]string{"resolve"}, update...)...).stdout, "applied")
	runCommand(t, exitSuccess, "account", "update", "shop\u202e", "--max-balance", "none")
	for _, name := range []string{"first", "second"} {
		runCommand(t, exitSuccess, append([]string{"hold", "--hold-timeout=1h", "--idempotency-key", name}, payment...)...)
	}

	type holdPage struct {
		Holds  []jsonHold
		Cursor string
	}
	first := runJSONCommand[holdPage](t, exitSuccess, "holds", "bank", "--limit=1")
	second := runJSONCommand[holdPage](t, exitSuccess, "holds", "bank", "--cursor", first.Cursor)
	if len(first.Holds) != 1 || len(second.Holds) != 1 || first.Holds[0].IdempotencyKey != "first" || second.Holds[0].Amount != 32 || second.Cursor != "" {
		t.Errorf("the pages are %+v and %+v, expected one hold in each", first, second)
	}
	requireSubstring(t, runCommand(t, exitSuccess, "holds", "bank").stdout, `"shop\u202e" fees`)
	requireSubstring(t, runCommand(t, exitSuccess, "holds", "bank", "--json").stdout, `"to":"shop\u202e"`)
	runCommand(t, exitSuccess, "capture", "bank", "--idempotency-key=first", "--leg-amounts=25,1")
	account := runJSONCommand[jsonAccountResult](t, exitSuccess, "account", "get", "bank").Account
	if account.Balance != -58 || account.HeldAmount != 32 || account.RulesVersion != *created.RulesVersion || *account.Rules.MinBalance != -100 {
		t.Errorf("the account is %+v, expected the balance -58, 32 on hold and its first rules", account)
	}
	runCommand(t, exitSuccess, "capture", "bank", "--idempotency-key=second", "--all")
	expectValue(t, "shop\u202e", "55")
	requireSubstring(t, runCommand(t, exitSuccess, "history", "bank").stdout, `"shop\u202e" (25), fees (1)`)
}

func TestExportAndImportKeepAccounts(t *testing.T) {
	cluster := startTestCluster(t, 5)
	opening := buildImportArguments(t, writeImportFile(t, "account,balance,currency,min_balance,max_balance,debits_blocked,closed\n"+
		"usd/1,70,USD,,100,TRUE,\nusd/2,-20,USD,-50,,,\nyen/1,900,JPY,,,false,\nyen/2,0,JPY,,,,true\n"), "--asset-column", "currency")
	runCommand(t, exitSuccess, opening...)
	runCommand(t, exitSuccess, "put", "plain/1", "5")
	runCommand(t, exitSuccess, "put", "text/1", "hello")
	requireSubstring(t, runCommand(t, exitRejected, "transfer", "usd/1", "usd/2", "1").stderr, "debits_blocked")
	if result := runJSONCommand[importResult](t, exitSuccess, opening...); result.UnchangedCount != 4 || result.SumsByAsset["USD"] != "50" {
		t.Errorf("the repeat returned %+v, expected 4 unchanged rows and 50 USD", result)
	}
	runCommand(t, exitSuccess, "account", "update", "usd/1", "--debits-blocked=false")
	runCommand(t, exitSuccess, "transfer", "usd/1", "usd/2", "1")
	for _, arguments := range [][]string{
		append(opening, "--overwrite"),
		buildImportArguments(t, writeImportFile(t, "account,balance\nusd/1,7\nusd/2,9\n"), "--overwrite"),
		buildImportArguments(t, writeImportFile(t, "account,balance\nplain/1,5\nyen/1,900\n"), "--asset", "USD", "--overwrite"),
	} {
		if result := runJSONCommand[importResult](t, exitRejected, arguments...); result.AccountConflictCount != 2 || result.WrittenCount != 0 {
			t.Errorf("%q returned %+v, expected 2 account conflicts and no write", arguments, result)
		}
	}
	for prefix, expected := range map[string]string{
		"":     `"assets":{"":{"balances":"5","held":"0","in_transit":"0","sum":"5"},"JPY":{"balances":"900","held":"0","in_transit":"0","sum":"900"},"USD":{"balances":"50"`,
		"yen/": `"assets":{"JPY":{"balances":"900","held":"0","in_transit":"0","sum":"900"}}`,
	} {
		requireSubstring(t, runCommand(t, exitSuccess, "export", "--sum", "--json", "--max-pause=0s", "--prefix="+prefix).stdout, expected)
	}

	exports := map[string]string{}
	for _, format := range []string{"csv", "jsonl"} {
		exports[format] = runCommand(t, exitSuccess, "export", "--max-pause=0s", "--format", format).stdout
	}
	requireSubstring(t, exports["csv"], "usd/1,69,,USD,0,100,false,false,false,")
	for format, exported := range exports {
		failOnError(t, cluster.Stop())
		cluster = startTestCluster(t, 5)
		path := filepath.Join(t.TempDir(), "export."+format)
		failOnError(t, os.WriteFile(path, []byte(exported), 0o600))
		runCommand(t, exitSuccess, "import", path)
		if copied := runCommand(t, exitSuccess, "export", "--max-pause=0s", "--format", format).stdout; copied != exported {
			t.Errorf("the export of the imported %s is\n%s\nexpected\n%s", format, copied, exported)
		}
	}
}

func TestBackupWithoutSnapshotIsNotTrustedWithAccounts(t *testing.T) {
	startTestCluster(t, 5)
	runCommand(t, exitSuccess, "account", "create", "bank", "--asset", "USD")
	directory := filepath.Join(t.TempDir(), "backup")
	requireSubstring(t, runCommand(t, exitSuccess, "backup", directory, "--no-snapshot").stderr, "may have only a part of a payment")
	requireSubstring(t, runCommand(t, exitFailure, "restore", directory, "--dry-run").stderr, "--accept-unmatched")
}

func TestBenchVerifiesPaymentsWithLegs(t *testing.T) {
	startTestCluster(t, 5)
	for _, flags := range [][]string{
		{"--legs=4"},
		{"--legs=3", "--payment-pattern=checkout", "--asset=USD", "--interface=stream", "--idempotency-keys"},
		{"--payment-pattern=checkout", "--asset=USD", "--interface=json"},
	} {
		runCommand(t, exitSuccess, append([]string{"bench", "--workload=payments", "--keys=50", "--rate=200", "--duration=1s", "--hold-percent=30"}, flags...)...)
	}
	requireSubstring(t, runCommand(t, exitSuccess, "account", "get", "USD/bench/merchant/fees").stdout, "USD")
}

func TestRestoredHoldWithLegsIsCaptured(t *testing.T) {
	cluster := startTestCluster(t, 5)
	runCommand(t, exitSuccess, "settings", "set", "default_asset=978")
	runCommand(t, exitSuccess, "put", "plain", "10")
	runCommand(t, exitSuccess, "account", "create", "bank", "--asset=978", "--min-balance=-100")
	runCommand(t, exitSuccess, "account", "create", "shop", "--asset=978")
	runCommand(t, exitSuccess, "hold", "plain", "shop", "10", "bank", "shop", "20", "--hold-timeout=1h", "--idempotency-key=order")
	moveByRestore(t, cluster)

	requireSubstring(t, runCommand(t, exitSuccess, "settings", "--json").stdout, `"default_asset":"978"`)
	if rejected := runJSONCommand[jsonWriteResult](t, exitRejected, "capture", "plain", "--idempotency-key=order", "--leg-amounts=7,21"); rejected.FromBalance != nil {
		t.Errorf("the excessive capture returned the balance %d, expected none", *rejected.FromBalance)
	}
	runCommand(t, exitSuccess, "capture", "plain", "--idempotency-key=order", "--leg-amounts=7,15")
	for key, expected := range map[string]string{"plain": "3", "bank": "-15", "shop": "22"} {
		expectValue(t, key, expected)
	}
	requireSubstring(t, runCommand(t, exitSuccess, "export", "--sum", "--max-pause=0s").stdout, "10 (balances 10, held 0, in transit 0)")
}
