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

	"bunting.example/wqkv/client"
)

const requestRetention = 3 * time.Second

// startWallet returns the URL of a new service process.
func startWallet(t *testing.T, binary string, arguments ...string) string {
	t.Helper()
	process := exec.CommandContext(t.Context(), binary, append(arguments, "--listen=127.0.0.1:0")...)
	process.Stderr = os.Stderr
	stdout, err := process.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // the end of t.Context kills it
	url, err := bufio.NewReader(stdout).ReadString('\n')
	requireNoError(t, err)
	return strings.TrimSpace(url)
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

func TestWalletTransfers(t *testing.T) {
	endpoints := startCluster(t, requestRetention).ListEndpoints()
	binary, endpointsFlag := buildBinary(t, "wallet"), "--endpoints="+strings.Join(endpoints, ",")
	store, err := client.New(t.Context(), client.Config{Endpoints: endpoints, Timeout: time.Minute})
	requireNoError(t, err)
	defer store.Close()
	readAccount := func(name string) string {
		entry, err := store.Get(t.Context(), "wallet/account/"+name)
		requireNoError(t, err)
		return string(entry.Value)
	}
	// The comparison is exact, so it also proves that no decision remains.
	waitForBalances := func(alice, bob int) {
		t.Helper()
		expected := fmt.Sprintf(`{"balance":%d}{"balance":%d}`, alice, bob)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
			if actual := readAccount("alice") + readAccount("bob"); actual == expected {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("accounts are %s, expected %s", actual, expected)
			}
		}
	}

	const order = `{"from":"alice","to":"bob","amount":30}`
	url := startWallet(t, binary, endpointsFlag, "--crash-after-debit")
	expectResponse(t, "PUT", url+"/accounts/alice", `{"balance":100}`, "200")
	expectResponse(t, "PUT", url+"/accounts/bob", `{"balance":0}`, "200")
	callWallet("PUT", url+"/transfers/t1", order)
	if alice, bob := readAccount("alice"), readAccount("bob"); !strings.Contains(alice, `"balance":70,`) || bob != `{"balance":0}` {
		t.Fatalf("accounts after the crash are %s and %s, expected a debit and no credit", alice, bob)
	}

	// Two services recover at once, after every request ID of the first has expired.
	time.Sleep(requestRetention + time.Second)
	urls := []string{startWallet(t, binary, endpointsFlag, "--recovery-interval=10ms"), startWallet(t, binary, endpointsFlag, "--recovery-interval=10ms")}
	waitForBalances(70, 30)
	expectResponse(t, "PUT", urls[0]+"/transfers/t1", order, `200 {"state":"completed"}`)
	expectResponse(t, "PUT", urls[0]+"/transfers/t1", `{"from":"alice","to":"bob","amount":31}`, "409")
	expectResponse(t, "PUT", urls[0]+"/transfers/t2", `{"from":"alice","to":"nobody","amount":1}`, "404")
	expectResponse(t, "PUT", urls[0]+"/transfers/t3", `{"from":"alice","to":"bob","amount":-1}`, "400")
	expectResponse(t, "GET", urls[1]+"/accounts/bob", "", `200 {"balance":30}`)

	// Both services receive each of 20 transfers, of which the balance covers 14.
	var responses [20][2]string
	var group sync.WaitGroup
	for index := range responses {
		for serviceIndex, url := range urls {
			group.Go(func() {
				responses[index][serviceIndex] = callWallet("PUT", fmt.Sprint(url, "/transfers/race", index), `{"from":"alice","to":"bob","amount":5}`)
			})
		}
	}
	group.Wait()
	counts := map[[2]string]int{}
	for _, pair := range responses {
		counts[pair]++
	}
	const completed, declined = `200 {"state":"completed"}`, `200 {"state":"declined"}`
	if counts[[2]string{completed, completed}] != 14 || counts[[2]string{declined, declined}] != 6 {
		t.Errorf("responses are %v, expected 14 completed and 6 declined transfers", counts)
	}
	waitForBalances(0, 100)
}
