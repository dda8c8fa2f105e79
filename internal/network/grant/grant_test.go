package grant

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
)

func loadContent(t *testing.T, content string) (*File, error) {
	path := filepath.Join(t.TempDir(), "grants.toml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadFile(path, slog.New(slog.DiscardHandler))
}

// buildPayment takes legs such as "a>b".
func buildPayment(t *testing.T, arguments command.TransferArguments, legTexts ...string) command.Command {
	payment := command.Command{Kind: command.Transfer, Transfer: arguments}
	var legs []command.Leg
	for _, text := range legTexts {
		from, to, _ := strings.Cut(text, ">")
		legs = append(legs, command.Leg{From: []byte(from), To: []byte(to), Amount: 1})
	}
	if err := payment.SetLegs(legs); err != nil {
		t.Fatal(err)
	}
	return payment
}

func TestExampleFileLimitsCheckout(t *testing.T) {
	file, err := LoadFile("../../../deploy/grants.toml", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	permit := file.GetPermit("checkout", security.RoleWrite)
	plain, held := command.TransferArguments{}, command.TransferArguments{HoldTimeoutMs: 1}
	for name, test := range map[string]struct {
		request command.Command
		// expected is a part of the denial, or empty if the request is allowed.
		expected string
	}{
		"transfer":                {buildPayment(t, plain, "account/1>account/2"), ""},
		"fee leg":                 {buildPayment(t, held, "account/1>account/2", "account/1>fee/1"), ""},
		"payee of a later leg":    {buildPayment(t, plain, "account/1>account/2", "account/1>fee/1", "account/1>bank"), `transfer_to for "bank"`},
		"payer of a later leg":    {buildPayment(t, plain, "account/1>account/2", "fee/1>account/2"), `transfer_from for "fee/1"`},
		"payer of a hold":         {buildPayment(t, held, "account/1>account/2", "fee/1>account/2"), `hold for "fee/1"`},
		"negative minimum":        {buildPayment(t, command.TransferArguments{MinBalance: -1}, "account/1>account/2"), "overdraw"},
		"put":                     {command.Command{Kind: command.Put, Key: []byte("account/1")}, "put"},
		"add":                     {command.Command{Kind: command.Add, Key: []byte("account/1")}, "add"},
		"key shorter than prefix": {command.Command{Kind: command.Get, Key: []byte("account")}, "read"},
		"turn":                    {command.Command{Kind: command.Turn, Key: []byte("account/1")}, "put"},
		"probe":                   {*command.BuildProbe(), ""},
		"scan of one key":         {command.Command{Kind: command.Scan, Scan: command.ScanArguments{Limit: 1}}, "scan"},
		"resolve without a write": {command.Command{Kind: command.Resolve, Key: []byte("account/1")}, "put"},
		"resolve on a payee":      {command.Command{Kind: command.Resolve, Key: []byte("fee/1")}, "read"},
	} {
		requests := []command.Command{test.request}
		if test.request.Kind.HasOwnIdentity() {
			requests = append(requests, test.request.BuildResolve())
		}
		for _, request := range requests {
			err := permit.CheckCommand(&request)
			if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), "no grant of "+test.expected) {
				t.Errorf("%s, as %s: the error is %v, expected %q", name, request.Kind, err, test.expected)
			}
		}
	}
}

func TestResolveWithoutItsWriteNeedsTheGrantsOfAnUpdate(t *testing.T) {
	for operations, isAllowed := range map[string]bool{`"update_account"`: false, `"read", "add", "transfer"`: false, `"put"`: false, `"put", "read"`: true} {
		file, err := loadContent(t, `grant = [{name = "service", prefixes = ["a/"], operations = [`+operations+`]}]`)
		if err != nil {
			t.Fatal(err)
		}
		for _, flags := range []command.Flags{0, command.FlagIdempotencyKey} {
			err := file.GetPermit("service", security.RoleWrite).CheckCommand(&command.Command{Kind: command.Resolve, Key: []byte("a/1"), Flags: flags})
			if (err == nil) != isAllowed {
				t.Errorf("with the operations %s and flags %x the error is %v, expected allowed=%t", operations, flags, err, isAllowed)
			}
		}
	}
}

func TestEveryKindIsDeniedWithoutGrant(t *testing.T) {
	file, err := loadContent(t, `grant = [{name = "other", prefixes = [""], operations = ["all"]}]`)
	if err != nil {
		t.Fatal(err)
	}
	for kind := range command.KindCount {
		request := &command.Command{Kind: kind, Key: []byte("key")}
		if file.GetPermit("unlisted", security.RoleWrite).CheckCommand(request) == nil {
			t.Errorf("%s is allowed to a name without a grant", kind)
		}
		if err := file.GetPermit("unlisted", security.RoleAdmin).CheckCommand(request); err != nil {
			t.Errorf("%s is denied to an admin: %v", kind, err)
		}
	}
	if file.GetPermit("other", security.RoleWrite).CheckCommand(&command.Command{Kind: command.Credit, Key: []byte("key")}) == nil {
		t.Error("a kind without a rule is allowed by the grant of all operations")
	}
}

func TestAllOperationsOnPrefixAllowNoSnapshot(t *testing.T) {
	file, err := loadContent(t, `grant = [{name = "service", prefixes = ["a/"], operations = ["all"]}]`)
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"", "a/"} {
		if file.GetPermit("service", security.RoleWrite).CheckCommand(&command.Command{Kind: command.Snapshot, Key: []byte(key)}) == nil {
			t.Errorf("a Snapshot with the key %q is allowed", key)
		}
	}
}

func TestMistakesAreRefused(t *testing.T) {
	longPrefixes := strings.Repeat(`"`+strings.Repeat("x", 512)+`",`, 33)
	for content, expected := range map[string]string{
		"":           "no [[grant]]",
		"[[grant]\n": "line 1",
		"[[grant]]\nname = \"a\"\nprefix = [\"x\"]\n":                                                     `line 3: unknown field "grant.prefix"`,
		`grant = [{name = "a", prefix = "x", operations = ["read"]}]`:                                     "line 1",
		`grant = [{name = "a", operations = ["read"]}]`:                                                   "each need an element",
		`grant = [{name = "a", prefixes = ["x"]}]`:                                                        "each need an element",
		`grant = [{prefixes = ["x"], operations = ["read"]}]`:                                             "common name",
		`grant = [{name = "a", prefixes = ["x"], operations = ["Get"]}]`:                                  `operation is "Get"`,
		`grant = [{name = "a", prefixes = ["x"], operations = ["export"]}]`:                               "export has the prefix",
		`grant = [{name = "a", prefixes = [` + strings.Repeat(`"x",`, 257) + `], operations = ["read"]}]`: "the limit is 256",
		`grant = [{name = "a", prefixes = ["` + strings.Repeat("x", 513) + `"], operations = ["read"]}]`:  "the limit is 512",
		`grant = [{name = "a", prefixes = [` + longPrefixes + `], operations = ["read"]}]`:                "the limit is 16384",
	} {
		if _, err := loadContent(t, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error for %.80q is %v, expected %q", content, err, expected)
		}
	}
}

func TestImportOfAnAccountNeedsBothGrants(t *testing.T) {
	row := command.Command{Kind: command.Import, Key: []byte("a"), Import: command.ImportArguments{IsAccount: true}}
	for operations, isAllowed := range map[Operation]bool{Import: false, CreateAccount: false, Import | CreateAccount: true} {
		file, err := LoadFile("../../../deploy/grants.toml", slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		err = file.GetPermit("checkout", security.RoleWrite).checkAgainst([]rule{{operations: operations}}, &row)
		if (err == nil) != isAllowed {
			t.Errorf("the grant of %v gave the error %v, expected a denial: %t", operations, err, !isAllowed)
		}
	}
}
