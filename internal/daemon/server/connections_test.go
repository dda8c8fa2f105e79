package server

import (
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
)

func dialSession(t *testing.T, node *testNode, credential *tls.Config) (*transport.Conn, error) {
	conn, _, err := transport.Dialer{TLS: credential}.Dial(t.Context(), node.address, transport.SessionPath, nil)
	if err == nil {
		t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func expectSessionRefusal(t *testing.T, node *testNode, credential *tls.Config, statusCode int) {
	t.Helper()
	_, err := dialSession(t, node, credential)
	if refusal, _ := errors.AsType[*transport.RefusalError](err); refusal == nil || refusal.StatusCode != statusCode {
		t.Errorf("the framed dial returned %v, expected status %d", err, statusCode)
	}
}

func TestDenyListEndsOpenConnections(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "deny-list.txt")
	writeDenyList := func(content string) { requireNoError(t, os.WriteFile(path, []byte(content), 0o600)) }
	writeDenyList("old\n")
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	_, oldTLS := issueCredential(t, directory, "old", security.RoleAdmin)
	_, leakedTLS := issueCredential(t, directory, "leaked", security.RoleWrite)
	nodes := startTLSCluster(t, directory, adminTLS, func(config *Config) { config.DenyListFile = path })
	expectSessionRefusal(t, nodes[0], oldTLS, http.StatusForbidden)

	// The gRPC connection has cached its handler, so only closing it can end its access.
	leaked := connectNode(t, nodes[0].config, leakedTLS)
	mustCall(t, leaked.kv.Put, buildOverwrite("k", "v"))
	session, err := dialSession(t, nodes[0], leakedTLS)
	requireNoError(t, err)
	goClient, err := client.New(t.Context(), client.Config{Endpoints: []string{nodes[0].address}, TLS: leakedTLS})
	requireNoError(t, err)
	defer goClient.Close()
	_, err = goClient.Get(t.Context(), "k")
	requireNoError(t, err)
	writeDenyList("old\nleaked\n")
	if _, err := session.Receive(); err == nil {
		t.Error("the framed session received a frame, expected it to close")
	}
	waitUntil(t, "gRPC is refused", func() bool {
		_, err := leaked.kv.Put(t.Context(), connect.NewRequest(buildOverwrite("k", "v")))
		return connect.CodeOf(err) == connect.CodePermissionDenied
	})
	waitUntil(t, "the Go client is refused", func() bool {
		_, err := goClient.Get(t.Context(), "k")
		return errors.Is(err, client.ErrPermissionDenied)
	})
	expectSessionRefusal(t, nodes[0], leakedTLS, http.StatusForbidden)

	if statusCode, _ := leaked.sendHTTP(t, metricsPath, "", nil); statusCode != http.StatusForbidden {
		t.Errorf("%s returned %d, expected 403", metricsPath, statusCode)
	}

	requireNoError(t, os.Remove(path))
	waitUntil(t, "the reload fails", func() bool { return sumMetric(t, nodes[:1], "wqkv_deny_list_invalid ") == 1 })
	expectCallError(t, leaked.kv.Get, &wqkvv1.GetRequest{Key: "k"}, connect.CodePermissionDenied, `"leaked" is on the node's deny list`)
	mustCall(t, nodes[0].kv.Put, buildOverwrite("k", "v"))

	writeDenyList("")
	waitUntil(t, "the list is empty", func() bool { return sumMetric(t, nodes[:1], "wqkv_denied_names ") == 0 })
	mustCall(t, leaked.kv.Put, buildOverwrite("k", "v"))
}

func TestConnectionLimitSparesTheCluster(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	_, clientTLS := issueCredential(t, directory, "app", security.RoleWrite)
	nodes := startTLSCluster(t, directory, adminTLS, func(config *Config) { config.MaxClientConnections = 1 })
	session, err := dialSession(t, nodes[0], clientTLS)
	requireNoError(t, err)

	refused := connectNode(t, nodes[0].config, clientTLS)
	expectCallError(t, refused.kv.Put, buildOverwrite("k", "v"), connect.CodeResourceExhausted, "--max-client-connections is 1")
	expectSessionRefusal(t, nodes[0], clientTLS, http.StatusTooManyRequests)
	for _, path := range []string{"/healthz", metricsPath} {
		if statusCode, body := refused.sendHTTP(t, path, "", nil); statusCode != http.StatusOK {
			t.Errorf("%s at the limit returned %d %s", path, statusCode, body)
		}
	}
	nodes[1].stop()
	nodes[1] = startNode(t, nodes[1].config, adminTLS)
	waitUntil(t, "the restarted peer has reconnected", func() bool {
		return sumMetric(t, nodes[:1], `wqkv_connections{link="peer"}`) == float64(len(nodes)-1)
	})

	session.Close()
	waitUntil(t, "the session is released", func() bool { return sumMetric(t, nodes[:1], "wqkv_client_connections ") == 0 })
	mustCall(t, refused.kv.Put, buildOverwrite("k", "v"))
}
