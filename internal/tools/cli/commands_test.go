package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func TestDataCommands(t *testing.T) {
	startTestCluster(t, 5)
	created := runJSONCommand[jsonWriteResult](t, exitSuccess, "put", "a", "100")
	if rejected := runJSONCommand[jsonWriteResult](t, exitRejected, "put", "a", "5"); rejected.Applied || *rejected.Value != "100" || *rejected.Version != *created.Version {
		t.Errorf("put of an existing key returned %+v", rejected)
	}
	runCommand(t, exitSuccess, "put", "a", "70", "--expected-version", fmt.Sprint(*created.Version))
	requireSubstring(t, runCommand(t, exitRejected, "add", "a", "-71").stderr, "below_min_balance")
	requireSubstring(t, runCommand(t, exitRejected, "add", "a", "1", "--max-balance", "070").stderr, "above_max_balance")

	id := strings.TrimSpace(runCommand(t, exitSuccess, "request-id").stdout)
	for range 2 {
		if result := runJSONCommand[jsonWriteResult](t, exitSuccess, "add", "a", "-100", "--min-balance", "-30", "--request-id", id); *result.Balance != -30 {
			t.Errorf("balance is %d, expected -30", *result.Balance)
		}
	}
	runCommand(t, exitFailedPrecondition, "add", "a", "1", "--request-id", id)

	runCommand(t, exitSuccess, "put", "b\x1b[31m", "--stdin")
	requireSubstring(t, runCommand(t, exitSuccess, "get", "b\x1b[31m", "--raw").stdout, "from stdin\xff")
	requireSubstring(t, runCommand(t, exitSuccess, "scan", "b").stdout, `"b\x1b[31m"`+"\t"+`"from stdin\xff"`)

	type scanResult struct {
		Entries []jsonEntry
		Cursor  string
	}
	first := runJSONCommand[scanResult](t, exitSuccess, "scan", "--limit", "1")
	rest := runJSONCommand[scanResult](t, exitSuccess, "scan", "--limit", "0", "--cursor", first.Cursor)
	if len(first.Entries) != 1 || len(rest.Entries) != 1 || first.Entries[0].Key == rest.Entries[0].Key || rest.Cursor != "" {
		t.Errorf("scan returned %+v, then %+v", first, rest)
	}

	runCommand(t, exitRejected, "delete", "a", "--expected-version", fmt.Sprint(*created.Version))
	runCommand(t, exitSuccess, "delete", "a", "--overwrite")
	if entry := runJSONCommand[jsonEntry](t, exitRejected, "get", "a"); entry.Found {
		t.Errorf("get of a deleted key returned %+v", entry)
	}
	runCommand(t, exitUsage, "get", strings.Repeat("k", 513))
}

func TestUnknownOutcomePrintsTheRequestIDToResend(t *testing.T) {
	cluster := startTestCluster(t, 5)
	runCommand(t, exitSuccess, "add", "a", "1", "--create")
	nodes := cluster.Describe().Nodes
	for _, node := range nodes {
		runCommand(t, exitSuccess, "fault", node.ID, "--disk-delay", "1m")
	}
	failure := runJSONCommand[map[string]string](t, exitUnknown, "add", "a", "10", "--timeout", "1s")
	requireSubstring(t, failure["message"], "--request-id "+failure["request_id"])
	for _, node := range nodes {
		runCommand(t, exitSuccess, "fault", node.ID, "--clear")
	}
	if result := runJSONCommand[jsonWriteResult](t, exitSuccess, "add", "a", "10", "--request-id", failure["request_id"]); *result.Balance != 11 {
		t.Errorf("balance is %d, expected 11", *result.Balance)
	}
}

func TestShardCommands(t *testing.T) {
	startTestCluster(t, 5)
	shard := runJSONCommand[struct {
		Shard, Epoch   uint64
		WriteThreshold int `json:"write_threshold"`
		Members        []struct{ Node string }
	}](t, exitSuccess, "shard", "show", "--key", "a")
	if shard.Shard == 0 || shard.Epoch == 0 || shard.WriteThreshold < 3 || len(shard.Members) != 5 {
		t.Errorf("shard show returned %+v", shard)
	}
	requireSubstring(t, runCommand(t, exitUsage, "shard", "reweight", "--key", "a", "--votes", "n1=9,n2=1,n3=1,n4=1,n5=1").stderr, "min_write_copies")
	requireSubstring(t, runCommand(t, exitSuccess, "status").stdout, "5 nodes, 4 data shards")
}

// runAsFunc runs a command with the certificate of name.
type runAsFunc func(name string, expectedExitCode int, arguments ...string) commandOutput

// startTLSNodes starts empty nodes, and issues the certificates admin, reports (read) and loader (write).
func startTLSNodes(t *testing.T, nodeCount int, serverFlags ...string) (addresses []string, runAs runAsFunc) {
	basePort := clustertest.ReservePorts(t)
	directory := t.TempDir()
	runCommand(t, exitSuccess, "certs", "--dir", directory, "--client", "admin=admin", "--client", "reports=read", "--client", "loader=write")
	listTLSFlags := func(name string) []string {
		files := security.GetFiles(directory, name)
		return []string{"--tls-ca", files.CA, "--tls-cert", files.Certificate, "--tls-key", files.Key}
	}
	for index := range nodeCount {
		name, address := fmt.Sprint("n", index+1), fmt.Sprint("127.0.0.1:", basePort+index)
		addresses = append(addresses, address)
		runCommand(t, exitSuccess, "certs", "--dir", directory, "--node", name)
		arguments := slices.Concat([]string{"server", "--name", name, "--data-dir", t.TempDir(), "--listen", address, "--shutdown-timeout=200ms"}, listTLSFlags(name), serverFlags)
		var server sync.WaitGroup
		t.Cleanup(server.Wait)
		server.Go(func() {
			if exitCode := Run(t.Context(), arguments, nil, io.Discard, io.Discard); exitCode != exitSuccess {
				t.Errorf("server %s exited with %d", name, exitCode)
			}
		})
	}
	return addresses, func(name string, expectedExitCode int, arguments ...string) commandOutput {
		t.Helper()
		return runCommand(t, expectedExitCode, slices.Concat(arguments, listTLSFlags(name), []string{"--timeout=1m", "--endpoints", addresses[2]})...)
	}
}

func TestInitAndMembershipOverTLS(t *testing.T) {
	addresses, runAs := startTLSNodes(t, 7)
	initArguments := append([]string{"init", "--replicas=5", "--shards=3"}, addresses[:5]...)
	runAs("admin", exitSuccess, initArguments...)
	requireSubstring(t, runAs("admin", exitSuccess, initArguments...).stdout, "already initialized")
	runAs("admin", exitSuccess, "put", "a", "100")
	requireSubstring(t, runAs("reports", exitFailure, "add", "a", "1").stderr, "permission_denied")
	requireSubstring(t, runAs("admin", exitUsage, "node", "drain", "n1").stderr, "would have 4 active nodes")

	runAs("admin", exitSuccess, "node", "add", addresses[5])
	runAs("admin", exitSuccess, "node", "remove", "n1")
	runAs("admin", exitSuccess, "node", "replace", "n2", addresses[6])
	status := runAs("reports", exitSuccess, "status").stdout
	if strings.Contains(status, addresses[0]) || strings.Contains(status, addresses[1]) || !strings.Contains(status, addresses[6]) {
		t.Errorf("status is:\n%s\nexpected n3 to n7", status)
	}
	requireSubstring(t, runAs("reports", exitSuccess, "get", "a").stdout, "100")
}
