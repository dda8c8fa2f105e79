package examples_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
)

const requestRetention = 3 * time.Second

// startWallet returns the URL of the accounts of a new service process.
func startWallet(t *testing.T, binary string, endpoints []string) (string, *os.Process) {
	t.Helper()
	process := exec.CommandContext(t.Context(), binary, "--endpoints="+strings.Join(endpoints, ","), "--listen=127.0.0.1:0")
	process.Stderr = os.Stderr
	stdout, err := process.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // the end of t.Context kills it
	url, err := bufio.NewReader(stdout).ReadString('\n')
	requireNoError(t, err)
	return strings.TrimSpace(url) + "/accounts/", process.Process
}

// callWallet returns the status code and the body, or the error. It repeats the request after a 503.
func callWallet(method, url, body string) string {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		request, err := http.NewRequest(method, url, strings.NewReader(body))
		if err != nil {
			return err.Error()
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err.Error()
		}
		text, _ := io.ReadAll(response.Body) // a truncated body fails the comparison
		response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return fmt.Sprintf("%d %s", response.StatusCode, strings.TrimSpace(string(text)))
		}
	}
}

func expectResponse(t *testing.T, method, url, body, expected string) {
	t.Helper()
	if actual := callWallet(method, url, body); !strings.Contains(actual, expected) {
		t.Errorf("%s %s returned %q, expected %q", method, url, actual, expected)
	}
}

// heldResponse starts the answer to a hold that is open.
const heldResponse = `200 {"applied":true,"expires_at":"`

func TestWalletPassesExpiresAtFromHoldToCapture(t *testing.T) {
	url, _ := startWallet(t, buildBinary(t, "wallet"), startCluster(t, requestRetention).ListEndpoints())
	for _, name := range []string{"alice", "bob"} {
		expectResponse(t, "PUT", url+name, `{"id":"s1","balance":100}`, "200")
	}
	response := callWallet("PUT", url+"alice/payments/p1", `{"to":"bob","amount":50,"hold":true}`)
	expiresAtSuffix, ok := strings.CutPrefix(response, heldResponse)
	if !ok {
		t.Fatalf("the hold returned %q, expected an expires_at", response)
	}
	expectResponse(t, "PUT", url+"alice/payments/p1/capture", `{"amount":20,"expires_at":"1960-01-01T00:00:00Z"}`, "expires_at is 1960")
	expectResponse(t, "PUT", url+"alice/payments/p1/capture", `{"amount":20,"expires_at":"`+expiresAtSuffix, `200 {"applied":true}`)
	expectResponse(t, "GET", url+"bob", "", `200 {"balance":120}`)
}

func TestWalletPayments(t *testing.T) {
	const applied, declined = `200 {"applied":true}`, `200 {"applied":false,"reason":"below_min_balance"}`
	endpoints, binary := startCluster(t, requestRetention).ListEndpoints(), buildBinary(t, "wallet")
	firstURL, firstProcess := startWallet(t, binary, endpoints)
	url, _ := startWallet(t, binary, endpoints)
	expectBalances := func(alice, bob int) {
		t.Helper()
		expectResponse(t, "GET", url+"alice", "", fmt.Sprintf(`200 {"balance":%d}`, alice))
		expectResponse(t, "GET", url+"bob", "", fmt.Sprintf(`200 {"balance":%d}`, bob))
	}
	for _, step := range []struct{ path, body, expected string }{
		{"alice", `{"id":"s1","balance":100}`, "200"},
		{"bob", `{"id":"s1","balance":0}`, "200"},
		{"alice", `{"id":"s1","balance":100}`, "200"},
		{"alice", `{"id":"s1","balance":101}`, "409"},
		{"alice", `{"id":"s2","balance":100}`, "409"},
		{"carol", `{"balance":100}`, "400"},
		{"alice/payments/s1", `{"to":"bob","amount":10}`, applied},
		{"alice/payments/s1", `{"to":"bob","amount":11}`, "409"},
		{"alice/payments/missing", `{"to":"nobody","amount":1}`, "destination_not_found"},
		{"alice/payments/negative", `{"to":"bob","amount":-1}`, "400"},
		{"alice/payments/captured", `{"to":"bob","amount":50,"hold":true}`, heldResponse},
		{"alice/payments/voided", `{"to":"bob","amount":40,"hold":true}`, heldResponse},
		{"alice/payments/uncovered", `{"to":"bob","amount":1}`, declined},
		{"alice/payments/null", `{"to":"bob","amount":1,"hold":null}`, "400 invalid request: hold is null"},
		{"alice/payments/captured/capture", `{"amount": null}`, "400 invalid request: amount is null"},
		{"alice/payments/captured/capture", `null`, "400"},
		{"alice/payments/captured/capture", `{"amount":20}`, applied},
		{"alice/payments/voided/void", "", applied},
		{"alice/payments/voided/capture", "", "400"},
		{"alice/payments/voided/capture", `{"capture_all":true}`, "hold_voided"},
	} {
		expectResponse(t, "PUT", firstURL+step.path, step.body, step.expected)
	}
	expectResponse(t, "GET", url+"nobody", "", "404")
	expectBalances(70, 30)

	// Both services receive each of 20 payments, of which the balance covers 14. The first is killed at its first answer.
	const order = `{"to":"bob","amount":5}`
	var responses [20][2]string
	var group sync.WaitGroup
	for index := range responses {
		path := fmt.Sprint("alice/payments/race", index)
		group.Go(func() {
			responses[index][0] = callWallet("PUT", firstURL+path, order)
			_ = firstProcess.Kill() // fails once the process has ended
		})
		group.Go(func() { responses[index][1] = callWallet("PUT", url+path, order) })
	}
	group.Wait()
	time.Sleep(requestRetention + time.Second) // Idempotency keys outlive request IDs.
	counts := map[string]int{}
	for index, pair := range responses {
		if counts[pair[1]]++; strings.HasPrefix(pair[0], "200 {") && pair[0] != pair[1] {
			t.Errorf("payment %d has the outcomes %q", index, pair)
		}
		expectResponse(t, "PUT", fmt.Sprint(url, "alice/payments/race", index), order, pair[1])
	}
	if counts[applied] != 14 || counts[declined] != 6 {
		t.Errorf("responses are %v, expected 14 applied and 6 declined payments", counts)
	}
	expectBalances(0, 100)
}

func TestWalletReopensAccountAndDatesItsWrites(t *testing.T) {
	endpoints := startCluster(t, requestRetention).ListEndpoints()
	url, _ := startWallet(t, buildBinary(t, "wallet"), endpoints)
	request := connect.NewRequest(&wqkvv1.SetSettingsRequest{Values: map[string]string{"require_first_sent_at": "true"}})
	_, err := wqkvv1connect.NewAdminClient(http.DefaultClient, endpoints[0]).SetSettings(t.Context(), request)
	requireNoError(t, err)
	putOrder := func(path, fields, expected string) {
		t.Helper()
		expectResponse(t, "PUT", url+path, fmt.Sprintf(`{%s,"created_at":%q}`, fields, time.Now().Format(time.RFC3339)), expected)
	}
	putOrder("alice", `"id":"s1","balance":100`, "200")
	putOrder("bob", `"id":"s2","balance":0`, "200")
	putOrder("alice/payments/p1", `"to":"bob","amount":10`, `200 {"applied":true}`)
	expectResponse(t, "PUT", url+"alice/payments/p2", `{"to":"bob","amount":10}`, "400 invalid_argument: first_sent_at is required")

	store, err := client.New(t.Context(), client.Config{Endpoints: endpoints, Timeout: time.Minute})
	requireNoError(t, err)
	defer store.Close()
	_, err = store.Delete(t.Context(), client.DeleteRequest{Key: walletAccountPrefix + "bob", Overwrite: true})
	requireNoError(t, err)
	putOrder("bob", `"id":"s3","balance":0`, "200")
	expectResponse(t, "GET", url+"bob", "", `200 {"balance":0}`)
}
