package server

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/network/security"
)

type watchLine struct {
	Changes    []struct{ Key, Kind, Balance string }
	Cursor     string
	InSnapshot bool `json:"in_snapshot"`
	// Code is that of a refusal, and Error ends a stream.
	Code  string
	Error struct{ Code string }
}

// openWatchLines returns the function that reads the next line.
func openWatchLines(t *testing.T, node *testNode, body string) func() watchLine {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.url+wqkvv1connect.KVWatchProcedure, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := node.httpClient.Do(request) //nolint:bodyclose // the cleanup closes it
	requireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	decoder := json.NewDecoder(response.Body)
	return func() (line watchLine) {
		t.Helper()
		requireNoError(t, decoder.Decode(&line))
		return line
	}
}

func TestReadRoleWatchesThroughEveryProtocol(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	_, readerTLS := issueCredential(t, directory, "reader", security.RoleRead)
	nodes := startTLSCluster(t, directory, adminTLS)
	writer := nodes[0]
	reader := connectNode(t, nodes[1].config, readerTLS)
	mustCall(t, writer.kv.Add, &wqkvv1.AddRequest{Key: "a", Delta: new(int64(100)), Create: true, IdempotencyKey: "1"})
	mustCall(t, writer.admin.SetSettings, &wqkvv1.SetSettingsRequest{Values: map[string]string{"history_retention": "720h"}})
	for _, body := range []string{`{"with_snapshots": true}`, `{"cursor": null}`, `{"cursor": "x"}`, `{"partition_index": 1}`, ``} {
		if line := openWatchLines(t, reader, body)(); line.Code != "invalid_argument" {
			t.Errorf("%s has the answer %+v, expected invalid_argument", body, line)
		}
	}

	readLine := openWatchLines(t, reader, `{"with_snapshot": true}`)
	line := readLine()
	for line.Code == "failed_precondition" { // a node has yet to learn of the setting
		readLine = openWatchLines(t, reader, `{"with_snapshot": true}`)
		line = readLine()
	}
	firstCursor := line.Cursor
	var values []string
	for line.InSnapshot {
		line = readLine()
		for _, change := range line.Changes {
			values = append(values, change.Key+" "+change.Kind+" "+change.Balance)
		}
	}
	if firstCursor == "" || line.Cursor == "" || len(values) != 1 || values[0] != "a snapshot 100" {
		t.Fatalf("the snapshot is %q between the cursors %q and %q, expected one value", values, firstCursor, line.Cursor)
	}

	mustCall(t, writer.kv.Add, &wqkvv1.AddRequest{Key: "a", Delta: new(int64(-30)), IdempotencyKey: "2", Metadata: "note"})
	for _, option := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
		request := connect.NewRequest(&wqkvv1.WatchRequest{Cursor: line.Cursor})
		stream, err := wqkvv1connect.NewKVClient(reader.httpClient, reader.url, option).Watch(t.Context(), request)
		requireNoError(t, err)
		var changes []*wqkvv1.Change
		for len(changes) == 0 && stream.Receive() {
			changes = stream.Msg().Changes
		}
		if len(changes) != 1 || changes[0].GetBalance() != 70 || changes[0].Metadata != "note" || changes[0].Time == nil {
			t.Errorf("the changes are %v with the error %v, expected the second Add", changes, stream.Err())
		}
		_ = stream.Close()
	}

	mustCall(t, writer.admin.SetSettings, &wqkvv1.SetSettingsRequest{Values: map[string]string{"history_retention": "off"}, Confirm: true})
	for line.Error.Code == "" {
		line = readLine()
	}
	if line.Error.Code != "failed_precondition" {
		t.Errorf("the last line is %+v, expected failed_precondition", line)
	}
}
