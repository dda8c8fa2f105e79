package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

const testKey = "account/1"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openClient(t testing.TB, cluster *routertest.Cluster) *client.Client {
	t.Helper()
	c, err := client.New(t.Context(), client.Config{Endpoints: cluster.ListEndpoints(), Timeout: 20 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func startCluster(t testing.TB) (*routertest.Cluster, *client.Client) {
	cluster := routertest.NewCluster(t, 7, 16)
	return cluster, openClient(t, cluster)
}

func expectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v; expected %v", actual, expected)
	}
}

func expectValue(t testing.TB, c *client.Client, expected string) {
	t.Helper()
	if entry, err := c.Get(t.Context(), testKey); err != nil || string(entry.Value) != expected || entry.Found != (expected != "") {
		t.Fatalf("Get returned %+v, %v; expected value %q", entry, err, expected)
	}
}

func TestConditionalWrites(t *testing.T) {
	_, c := startCluster(t)
	ctx := t.Context()
	expectReason := func(expected client.Reason) func(client.WriteResult, error) client.WriteResult {
		return func(result client.WriteResult, err error) client.WriteResult {
			t.Helper()
			if err != nil || result.Reason != expected || result.Applied != (expected == "") {
				t.Fatalf("write returned %+v, %v; expected reason %q", result, err, expected)
			}
			return result
		}
	}
	expectApplied := expectReason("")

	expectReason(client.ReasonNotFound)(c.Add(ctx, client.AddRequest{Key: testKey, Delta: 1}))
	created := expectApplied(c.Put(ctx, client.PutRequest{Key: testKey, Value: []byte("10")}))
	conflict := expectReason(client.ReasonVersionMismatch)(c.Put(ctx, client.PutRequest{Key: testKey, Value: []byte("0")}))
	if conflict.Version != created.Version || string(conflict.Value) != "10" {
		t.Fatalf("rejected Put returned %+v; expected the current value and version", conflict)
	}
	expectReason(client.ReasonBelowMinBalance)(c.Add(ctx, client.AddRequest{Key: testKey, Delta: -11}))
	expectReason(client.ReasonAboveMaxBalance)(c.Add(ctx, client.AddRequest{Key: testKey, Delta: 1, MaxBalance: new(int64(10))}))

	deposit := client.AddRequest{Key: testKey, Delta: 5, RequestID: client.NewRequestID()}
	expectApplied(c.Add(ctx, deposit))
	repeated := expectApplied(c.Add(ctx, deposit))
	expectValue(t, c, "15")
	deposit.Delta = 6
	_, err := c.Add(ctx, deposit)
	expectError(t, err, client.ErrFailedPrecondition)

	expectApplied(c.Delete(ctx, client.DeleteRequest{Key: testKey, ExpectedVersion: repeated.Version}))
	expectValue(t, c, "")
}

func TestBatchGetAndScan(t *testing.T) {
	_, c := startCluster(t)
	keys := make([]string, 2500)
	errs := make(chan error, 2*len(keys))
	for index := range keys {
		keys[index] = fmt.Sprint("account/", index)
		for _, key := range []string{keys[index], fmt.Sprint("other/", index)} {
			c.PutAsync(client.PutRequest{Key: key, Value: []byte(key)}, func(_ client.WriteResult, err error) { errs <- err })
		}
	}
	for range cap(errs) {
		expectError(t, <-errs, nil)
	}

	entries, err := c.BatchGet(t.Context(), append(keys, "missing"))
	expectError(t, err, nil)
	for index, entry := range entries {
		if isStored := index < len(keys); entry.Found != isStored || (isStored && string(entry.Value) != keys[index]) {
			t.Fatalf("entries[%d] is %+v", index, entry)
		}
	}

	scanned := make(map[string]bool)
	for entry, err := range c.ScanAll(t.Context(), "account/") {
		if err != nil || scanned[entry.Key] || entry.Key != string(entry.Value) || !strings.HasPrefix(entry.Key, "account/") {
			t.Fatalf("ScanAll yielded %+v, %v", entry, err)
		}
		scanned[entry.Key] = true
	}
	if len(scanned) != len(keys) {
		t.Fatalf("ScanAll yielded %d keys; expected %d", len(scanned), len(keys))
	}
}

func TestInvalidArguments(t *testing.T) {
	cluster, c := startCluster(t)
	ctx := t.Context()
	getError := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"no endpoints":       getError(client.New(ctx, client.Config{})),
		"malformed endpoint": getError(client.New(ctx, client.Config{Endpoints: []string{"ftp://"}})),
		"negative timeout":   getError(client.New(ctx, client.Config{Endpoints: cluster.ListEndpoints(), Timeout: -1})),
		"empty key":          getError(c.Get(ctx, "")),
		"long key":           getError(c.Get(ctx, strings.Repeat("k", client.MaxKeyBytes+1))),
		"long value":         getError(c.Put(ctx, client.PutRequest{Key: testKey, Value: make([]byte, client.MaxValueBytes+1)})),
		"zero hold timeout":  getError(c.Hold(ctx, client.TransferRequest{From: testKey, To: "other", Amount: 1})),
		"request ID":         getError(c.Put(ctx, client.PutRequest{Key: testKey, Value: []byte{}, RequestID: client.RequestID{1}})),
		"batch size":         getError(c.BatchGet(ctx, make([]string, client.MaxBatchKeys+1))),
		"batch key":          getError(c.BatchGet(ctx, []string{testKey, ""})),
		"cursor":             getError(c.Scan(ctx, client.ScanRequest{Cursor: "x"})),
		"limit":              getError(c.Scan(ctx, client.ScanRequest{Limit: -1})),
		"update key":         getError(c.Update(ctx, "", increment)),
		"update value":       getError(c.Update(ctx, testKey, func([]byte, bool) ([]byte, error) { return make([]byte, client.MaxValueBytes+1), nil })),
	} {
		if !errors.Is(err, client.ErrInvalidArgument) {
			t.Errorf("%s: error is %v; expected ErrInvalidArgument", name, err)
		}
	}
}

func TestNewNeedsOneLiveEndpoint(t *testing.T) {
	cluster := routertest.NewCluster(t, 7, 16)
	for _, node := range cluster.ListNodes()[1:] {
		node.Kill()
	}
	openClient(t, cluster)
	cluster.ListNodes()[0].Kill()
	_, err := client.New(t.Context(), client.Config{Endpoints: cluster.ListEndpoints()})
	expectError(t, err, client.ErrUnavailable)
}

func TestUnknownErrorCarriesRequestID(t *testing.T) {
	cluster, c := startCluster(t)
	cluster.ListReplicas(testKey)[0].SetScript(func(call *routertest.Call) {
		call.Execute()
		go c.Close()
	})
	request := client.AddRequest{Key: testKey, Delta: 7, Create: true}
	_, err := c.Add(t.Context(), request)
	expectError(t, err, client.ErrUnknown)

	cluster.ListReplicas(testKey)[0].SetScript(nil)
	failure, _ := errors.AsType[*client.Error](err)
	request.RequestID = failure.RequestID
	result, err := openClient(t, cluster).Add(t.Context(), request)
	if stored := cluster.Apply(command.Command{Kind: command.Get, Key: []byte(testKey)}); err != nil || !result.Applied || string(stored.Value) != "7" {
		t.Fatalf("the repeated Add returned %+v, %v and left %q; expected one application", result, err, stored.Value)
	}
}

// A Resolve of the Hold with that ID answers applied, which a caller would take for the outcome of the Capture.
func TestUnknownCaptureOffersNoIDToResolve(t *testing.T) {
	cluster, c := startCluster(t)
	cluster.ListReplicas(testKey)[0].SetScript(func(*routertest.Call) { go c.Close() })
	_, err := c.Capture(t.Context(), client.CaptureRequest{From: testKey, RequestID: client.NewRequestID(), CaptureAll: true})
	expectError(t, err, client.ErrUnknown)
	if failure, _ := errors.AsType[*client.Error](err); failure.RequestID != (client.RequestID{}) {
		t.Errorf("the error has the request ID of the hold: %v", err)
	}
}
