package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
)

// responseFilter is an HTTP client that passes each response through itself.
type responseFilter func(*http.Response)

func (f responseFilter) Do(request *http.Request) (*http.Response, error) {
	request.Header.Del("Connect-Accept-Encoding")
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		f(response)
	}
	return response, err
}

func (f responseFilter) buildClient(target identity.Target) (connect.HTTPClient, string) {
	return f, "http://" + target.Address
}

func cutBody(response *http.Response, sizeBytes int64) {
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(response.Body, sizeBytes), iotest.ErrReader(errors.New("connection reset"))), response.Body}
}

func ignoreProgress(string, float64) {}

func TestSalvageAdoptsNewestMap(t *testing.T) {
	current := connectBulkCluster(t, startTestCluster(t, 5)).Router.GetMap()
	runCommand(t, exitSuccess, "add", "account/1", "100", "--create")
	for nodeCount, addresses := range [][]string{{current.Nodes[0].Address}, nil} {
		stale, err := placement.Decode(current.Encode())
		failOnError(t, err)
		stale.Version, stale.Nodes = 0, stale.Nodes[:nodeCount]
		connection := router.New(router.Config{GetMap: func() *placement.Map { return stale }})
		defer connection.Close()
		source := &backup.Source{Cluster: bulk.Cluster{Router: connection, RetryTimeout: time.Minute}, BuildClient: responseFilter(func(*http.Response) {}).buildClient}
		salvage, err := source.PrepareSalvage(t.Context(), transport.Dialer{}, addresses)
		failOnError(t, err)
		manifest, err := backup.Create(t.Context(), source, t.TempDir(), ignoreProgress)
		failOnError(t, err)
		if shards := salvage.ListIncompleteShards(); len(shards) > 0 || manifest.Totals.Sum != "100" {
			t.Errorf("from a map with %d nodes, the sum is %s and the shards %v are incomplete; expected 100 and none", nodeCount, manifest.Totals.Sum, shards)
		}
	}
}

func TestSalvageOfRestartedCopiesHasEveryWrite(t *testing.T) {
	const writeCount = 16
	cluster := startTestCluster(t, 5)
	for index := range writeCount {
		runCommand(t, exitSuccess, "add", fmt.Sprint("account/", index), "1", "--create")
	}
	for _, node := range cluster.Describe().Nodes {
		failOnError(t, cluster.SignalNode(node.ID, syscall.SIGKILL))
	}
	for _, node := range cluster.Describe().Nodes {
		original := filepath.Join(t.TempDir(), "original")
		failOnError(t, os.Rename(node.DataDirectory, original))
		failOnError(t, os.CopyFS(node.DataDirectory, os.DirFS(original)))
		failOnError(t, cluster.RestartNode(node.ID))
	}
	failOnError(t, cluster.WaitForNodes(t.Context()))
	if result := runJSONCommand[backupResult](t, exitSuccess, "backup", t.TempDir(), "--salvage"); result.KeyCount != writeCount || len(result.IncompleteShards) == 0 {
		t.Errorf("the salvage has %d keys and doubts the shards %v, expected %d keys and the copied shards", result.KeyCount, result.IncompleteShards, writeCount)
	}
}

func TestSnapshotReadsSurviveFailingStreams(t *testing.T) {
	const rowCount = 64
	cluster := connectBulkCluster(t, startTestCluster(t, 5))
	content := "key,value\n"
	for index := range rowCount {
		content += fmt.Sprintf("key%d,%s\n", index, strings.Repeat("x", 60000))
	}
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, content), "--allow-text")...)
	buildSource := func(filter responseFilter) *backup.Source {
		return &backup.Source{Cluster: cluster, BuildClient: filter.buildClient}
	}

	t.Run("export whose every attempt gets one part further", func(t *testing.T) {
		// The first shard is read from its leader, which has the savepoint for certain, with no time for a failure without progress.
		limitBytes, leaderAddress := int64(0), ""
		source := buildSource(func(*http.Response) {})
		buildClient := source.BuildClient
		summary, err := source.VisitRows(t.Context(), "", func(_ string, fraction float64) {
			if source.RetryTimeout, source.BuildClient = time.Minute, buildClient; fraction == 0 {
				source.RetryTimeout, source.BuildClient = time.Nanosecond, func(target identity.Target) (connect.HTTPClient, string) {
					limitBytes, leaderAddress = limitBytes+310_000, cmp.Or(leaderAddress, target.Address)
					return responseFilter(func(response *http.Response) { cutBody(response, limitBytes) }), "http://" + leaderAddress
				}
			}
		}, func(_, _ []byte) error { return nil })
		if err != nil || summary.RowCount != rowCount {
			t.Errorf("the export has %d rows with error %v, expected %d", summary.RowCount, err, rowCount)
		}
	})

	t.Run("backup whose first keepers never answer", func(t *testing.T) {
		var mutex sync.Mutex
		snapshotCount := 0
		source := buildSource(func(response *http.Response) {
			mutex.Lock()
			defer mutex.Unlock()
			if snapshotCount == 1 {
				cutBody(response, 0)
			}
		})
		source.RetryTimeout = 3 * time.Second
		manifest, err := backup.Create(t.Context(), source, t.TempDir(), func(_ string, fraction float64) {
			mutex.Lock()
			defer mutex.Unlock()
			if fraction == 0 {
				snapshotCount++
			}
		})
		if failOnError(t, err); manifest.CountKeys() != rowCount {
			t.Errorf("the backup has %d keys, expected %d", manifest.CountKeys(), rowCount)
		}
	})
}

// discardAwaitingClient repeats a read until it returns not_found: a node discards its replica shortly after `node drain` has ended.
type discardAwaitingClient struct{}

func (discardAwaitingClient) Do(request *http.Request) (*http.Response, error) {
	requestBody, err := io.ReadAll(request.Body)
	for err == nil {
		var response *http.Response
		attempt := request.Clone(request.Context())
		attempt.Body = io.NopCloser(bytes.NewReader(requestBody))
		if response, err = responseFilter(func(*http.Response) {}).Do(attempt); err != nil {
			break
		}
		var responseBody []byte
		responseBody, err = io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err == nil && bytes.Contains(responseBody, []byte("not_found")) {
			response.Body = io.NopCloser(bytes.NewReader(responseBody))
			return response, nil
		}
		time.Sleep(10 * time.Millisecond)
	}
	return nil, err
}

func TestExportNamesDrainOfKeepers(t *testing.T) {
	var drainedNames []string
	source := &backup.Source{Cluster: connectBulkCluster(t, startTestCluster(t, 7))}
	nodes := source.Router.GetMap().Nodes
	source.BuildClient = func(target identity.Target) (connect.HTTPClient, string) {
		name := nodes[slices.IndexFunc(nodes, func(node placement.Node) bool { return node.Address == target.Address })].Name
		if !slices.Contains(drainedNames, name) {
			drainedNames = append(drainedNames, name)
			runCommand(t, exitSuccess, "node", "drain", name)
		}
		return discardAwaitingClient{}, "http://" + target.Address
	}
	_, err := source.VisitRows(t.Context(), "", ignoreProgress, func(_, _ []byte) error { return nil })
	if err == nil || len(drainedNames) == 0 {
		t.Fatalf("the export returned %v after the drain of %v, expected a lost snapshot", err, drainedNames)
	}
	for _, name := range drainedNames {
		requireSubstring(t, err.Error(), "node "+name+": not_found: a membership change")
	}
}
