package kv_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestImportCreatesAnAccountOnlyAtANewKey(t *testing.T) {
	shard := kvtest.NewShard()
	row := command.Account{Asset: "USD", Rules: command.InitialRules, Balance: 70}
	expectRow := func(key string, row command.Account, expected command.Reason) {
		t.Helper()
		shard.ReloadStore(t)
		arguments := command.ImportArguments{IsAccount: true, Overwrite: true, Absent: command.AbsentRefused}
		if result := shard.ImportKey(arguments, key, string(row.AppendTo(nil))); result.Reason != expected || !result.Status.IsDefinite() {
			t.Errorf("the row %+v of %s gave %+v, expected the reason %v", row, key, result, expected)
		}
	}
	shard.ImportKey(command.ImportArguments{}, "deleted", "70")
	shard.DeleteKey([]byte("deleted"))
	shard.OverwriteKey([]byte("plain"), []byte("70"))
	expectRow("deleted", row, command.ReasonDeleted)
	expectRow("plain", row, command.ReasonNotAnAccount)
	expectRow("new", row, command.ReasonNone)
	expectRow("new", row, command.ReasonSameValue)
	expectRow("new", command.Account{Asset: "JPY", Rules: row.Rules, Balance: 70}, command.ReasonIsAccount)
	expectRow("new", command.Account{Asset: "USD", Rules: command.AccountRules{MaxBalance: 70}, Balance: 70}, command.ReasonIsAccount)
	expectRow("new", command.Account{Asset: "USD", Rules: row.Rules, Balance: 71}, command.ReasonIsAccount)

	result := shard.Execute(command.Command{Kind: command.GetAccount, Key: []byte("new")})
	account, err := result.GetAccount()
	row.RulesVersion = result.Version
	if err != nil || account != row {
		t.Errorf("the account is %+v with the error %v, expected %+v", account, err, row)
	}
}

// A run with --create-absent must not turn the key into an account with an opening balance after its deletion.
func TestRowOfAccountMarksPlainKeyAsImported(t *testing.T) {
	shard := kvtest.NewShard()
	row := string((&command.Account{Asset: "USD", Rules: command.InitialRules, Balance: 70}).AppendTo(nil))
	arguments := command.ImportArguments{IsAccount: true, Absent: command.AbsentRefused}
	shard.OverwriteKey([]byte("plain"), []byte("70"))
	shard.ImportKey(arguments, "plain", row)
	shard.DeleteKey([]byte("plain"))
	if result := shard.ImportKey(arguments, "plain", row); result.Reason != command.ReasonDeleted {
		t.Errorf("the row of the deleted key gave the reason %v, expected %v", result.Reason, command.ReasonDeleted)
	}
}
