package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"bunting.example/wqkv/client"
)

// accountScript has @ for the prefix of the keys. An expected text is a regular expression for the response's compact JSON with sorted fields, or for the error.
var accountScript = []struct{ method, body, expected string }{
	{"CreateAccount", `{"key": "@bank", "asset": "USD", "rules": {"min_balance": -1000}, "idempotency_key": "open"}`, `^{"applied":true,"rules_version":"\d+"}$`},
	{"CreateAccount", `{"key": "@bank", "asset": "USD", "idempotency_key": "again"}`, `"reason":"is_account"`},
	{"CreateAccount", `{"key": "@shop", "asset": "USD", "idempotency_key": "open"}`, `"applied":true`},
	{"CreateAccount", `{"key": "@fees", "asset": "USD", "rules": {"max_balance": 10}, "idempotency_key": "open"}`, `"applied":true`},
	{"CreateAccount", `{"key": "@yen", "asset": "JPY", "idempotency_key": "open"}`, `"applied":true`},
	{"CreateAccount", `{"key": "@bad", "asset": "=1+1", "idempotency_key": "open"}`, `invalid_argument: asset is "=1\+1"`},
	{"UpdateAccount", `{"key": "@shop", "idempotency_key": "empty"}`, `invalid_argument: rules is empty`},
	{"GetAccount", `{"key": "@missing"}`, `^{"reason":"not_found"}$`},

	{"Transfer", `{"legs": [{"from": "@bank", "to": "@shop", "amount": 48}, {"from": "@bank", "to": "@fees", "amount": 2}], "idempotency_key": "paid"}`,
		`^{"applied":true,"from_balance":"-50","version":"\d+"}$`},
	{"Transfer", `{"legs": [{"from": "@bank", "to": "@shop", "amount": 1}, {"from": "@bank", "to": "@fees", "amount": 9}], "idempotency_key": "full"}`,
		`"failed_leg_index":1,"from_balance":"-50","reason":"destination_above_max_balance"`},
	{"Resolve", `{"transfer": {"legs": [{"from": "@bank", "to": "@shop", "amount": 1}, {"from": "@bank", "to": "@fees", "amount": 9}], "idempotency_key": "full"}}`,
		`"failed_leg_index":1,"outcome":"rejected","reason":"destination_above_max_balance"`},
	{"Lookup", `{"key": "@bank", "idempotency_key": "full"}`, `"failed_leg_index":1,"reason":"destination_above_max_balance","state":"rejected"`},
	{"Resolve", `{"transfer": {"legs": [{"from": "@bank", "to": "@shop", "amount": 1}, {"from": "@bank", "to": "@fees", "amount": 8}], "idempotency_key": "full"}}`, `failed_precondition`},
	{"Transfer", `{"from": "@bank", "to": "@yen", "amount": 1, "idempotency_key": "yen"}`, `"reason":"asset_mismatch"`},
	{"Transfer", `{"legs": [{"from": "@bank", "to": "@yen", "amount": 1}], "idempotency_key": "yen"}`, `"reason":"asset_mismatch"`},
	{"Transfer", `{"from": "@bank", "to": "@shop", "amount": 1, "min_balance": 0, "idempotency_key": "tight"}`, `"reason":"below_min_balance"`},
	{"Transfer", `{"from": "@bank", "legs": [{"from": "@bank", "to": "@shop", "amount": 1}], "idempotency_key": "both"}`, `invalid_argument: legs is set together with from`},
	{"Transfer", `{"legs": [{"from": "@bank", "to": "@shop", "amount": 1}, {"from": "@shop", "to": "@fees", "amount": 1}], "idempotency_key": "chain"}`,
		`invalid_argument: legs\[1\].from is also legs\[0\].to`},
	{"Transfer", `{"legs": [{"from": "@bank", "to": "@shop", "amount": 1}, {"from": "@bank", "to": "@fees"}], "idempotency_key": "zero"}`, `invalid_argument: legs\[1\]: amount is 0`},
	{"Transfer", `{"legs": [{}` + strings.Repeat(", {}", 16) + `], "idempotency_key": "many"}`, `invalid_argument: legs has 17 elements`},
	{"Resolve", `{"hold": {"legs": [{}` + strings.Repeat(", {}", 4999) + `], "idempotency_key": "many"}}`, `invalid_argument: .*5000 legs; the limit is 16`},

	{"Hold", `{"legs": [{"from": "@bank", "to": "@fees", "amount": 3}, {"from": "@shop", "to": "@fees", "amount": 4}], "hold_timeout": "3600s", "idempotency_key": "held", "metadata": "tip"}`,
		`"applied":true,"expires_at":".*","from_balance":"-53"`},
	{"ListHolds", `{"key": "@shop"}`,
		`^{"holds":\[{"amount":"4","expires_at":".*","from":"@bank","idempotency_key":"held","legs":\[{"amount":"4","from":"@shop","to":"@fees"}\],"metadata":"tip"}\]}$`},
	{"ListHolds", `{"key": "@shop", "cursor": "?"}`, `invalid_argument: cursor is malformed`},
	{"GetAccount", `{"key": "@shop"}`,
		`^{"account":{"asset":"USD","balance":"44","held_amount":"4","rules":{"closed":false,"credits_blocked":false,"debits_blocked":false,"min_balance":"0"},"rules_version":"\d+"},"found":true}$`},
	{"Capture", `{"from": "@bank", "idempotency_key": "held", "amount": 1}`, `invalid_argument`},
	{"Capture", `{"from": "@bank", "idempotency_key": "held", "leg_amounts": [1, 1], "capture_all": true}`, `invalid_argument: leg_amounts is set together`},
	{"Capture", `{"from": "@bank", "idempotency_key": "held", "leg_amounts": [0, 3]}`, `^{"applied":true,"from_balance":"-50","version":"\d+"}$`},
	{"Get", `{"key": "@fees"}`, `"balance":"5","found":true`},

	{"UpdateAccount", `{"key": "@shop", "rules": {"debits_blocked": true}, "expected_rules_version": 0, "idempotency_key": "stale"}`, `"reason":"version_mismatch","rules_version":"\d+"`},
	{"UpdateAccount", `{"key": "@shop", "rules": {"debits_blocked": true}, "idempotency_key": "freeze"}`, `"applied":true`},
	{"Resolve", `{"update_account": {"key": "@shop", "rules": {"debits_blocked": true}, "idempotency_key": "freeze"}}`, `"outcome":"applied"`},
	{"Transfer", `{"from": "@shop", "to": "@bank", "amount": 1, "idempotency_key": "frozen"}`, `"reason":"debits_blocked"`},
	{"UpdateAccount", `{"key": "@shop", "rules": {"closed": true}, "idempotency_key": "close"}`, `"reason":"not_empty"`},
	{"Resolve", `{"create_account": {"key": "@late", "asset": "USD", "idempotency_key": "open"}}`, `"outcome":"canceled"`},
	{"CreateAccount", `{"key": "@late", "asset": "USD", "idempotency_key": "open"}`, `"reason":"canceled"`},
	{"Put", `{"key": "@fees", "balance": 1, "overwrite": true, "idempotency_key": "put"}`, `"reason":"is_account"`},
	{"Resolve", `{"put": {"key": "@fees", "balance": 1, "overwrite": true, "idempotency_key": "put"}}`, `^{"applied":false,("balance":"5",)?"outcome":"rejected"`},
	{"Add", `{"key": "@fees", "delta": 1, "idempotency_key": "add"}`, `"reason":"is_account"`},
	{"Delete", `{"key": "@fees", "overwrite": true, "idempotency_key": "delete"}`, `"reason":"is_account"`},
	{"Get", `{"key": "@shop"}`, `"balance":"45"`},
}

func TestAccountsAndLegsAreTheSameThroughEveryInterface(t *testing.T) {
	c := startCluster(t, 5, 5)
	for serverName, endpoint := range map[string]string{"node": c.Endpoints[0], "proxy": c.startProxy().APIURL} {
		for interfaceName, call := range c.listCallFuncs(endpoint) {
			prefix := serverName + "/" + interfaceName + "/"
			for _, step := range accountScript {
				body, expected := strings.ReplaceAll(step.body, "@", prefix), strings.ReplaceAll(step.expected, "@", prefix)
				if actual := c.formatAnswer(call, step.method, body); !regexp.MustCompile(expected).MatchString(actual) {
					t.Errorf("%s%s %.300s gave %s, expected %s", prefix, step.method, body, actual, expected)
				}
			}
		}
	}

	store := c.openClient()
	page, err := store.ListChanges(t.Context(), client.ListChangesRequest{Key: "node/json/bank"})
	requireNoError(t, err)
	if checkout := page.Changes[len(page.Changes)-2]; fmt.Sprint(checkout.Delta, checkout.Legs) != "-50 [{0 node/json/shop 48} {1 node/json/fees 2}]" {
		t.Errorf("the first payment's change is %+v, expected both legs", checkout)
	}
	_, err = store.Update(t.Context(), "node/json/shop", func([]byte, bool) ([]byte, error) { return []byte("1"), nil })
	if err == nil || !strings.Contains(err.Error(), "invalid_argument: the key is an account") {
		t.Errorf("an Update of an account gave %v, expected its refusal", err)
	}
}

// formatAnswer repeats the call after an error that only a slow machine causes.
func (c *testCluster) formatAnswer(call callFunc, method, body string) (answer string) {
	c.waitUntil(func(context.Context) error {
		response, err := call(method, body)
		if code := connect.CodeOf(err); err != nil && code != connect.CodeInvalidArgument && code != connect.CodeFailedPrecondition {
			return err
		} else if err != nil {
			answer = err.Error()
			return nil
		}
		encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(response)
		var fields map[string]any
		requireNoError(c.t, errors.Join(err, json.Unmarshal(encoded, &fields)))
		encoded, err = json.Marshal(fields)
		answer = string(encoded)
		return err
	})
	return answer
}

func TestVersion5RefusesLegsAndAcceptsAnExplicitMinimum(t *testing.T) {
	c := startReleasedCluster(t, 5, 5)
	for _, key := range []string{"a", "b", "c"} {
		requireNoError(t, c.runCommand("put", key, "10"))
	}
	const transfer = `{"from": "a", "to": "b", "amount": 1, "min_balance": 0, "idempotency_key": "first"}`
	// The released node sends the transfer first, and this release's proxy repeats it.
	proxy := c.listCallFuncs(c.startProxy().APIURL)["json"]
	for _, call := range []callFunc{c.listCallFuncs(c.Endpoints[0])["json"], proxy} {
		if answer := c.formatAnswer(call, "Transfer", transfer); !strings.Contains(answer, `"applied":true,"from_balance":"9"`) {
			t.Errorf("the transfer gave %s, expected its first outcome", answer)
		}
	}
	for _, arguments := range [][]string{{"transfer", "a", "b", "1", "a", "c", "1"}, {"account", "create", "d", "--asset=USD"}, {"holds", "a"}} {
		if err := c.runCommand(arguments...); err == nil || !strings.Contains(err.Error(), "protocol version") {
			t.Errorf("%q gave the error %v, expected one that names the protocol version", arguments, err)
		}
	}
	if answer := c.formatAnswer(proxy, "Get", `{"key": "a"}`); !strings.Contains(answer, `"balance":"9"`) {
		t.Errorf("the payer is %s, expected the balance 9", answer)
	}
}
