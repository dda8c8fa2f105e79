package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

func issueCredential(t testing.TB, directory, name string, role security.Role) (security.Files, *tls.Config) {
	requireNoError(t, security.CreateCertificates(security.IssueOptions{Directory: directory, Subjects: []security.Subject{{Name: name, Role: role}}}))
	files := security.GetFiles(directory, name)
	config, err := security.LoadClientConfig(files)
	requireNoError(t, err)
	return files, config
}

func startTLSCluster(t testing.TB, directory string, adminTLS *tls.Config, modifiers ...func(*Config)) []*testNode {
	var nodes []*testNode
	for index := range 5 {
		config := buildTestConfig(t, fmt.Sprintf("n%d", index+1))
		config.TLS, _ = issueCredential(t, directory, config.Name, security.RoleNode)
		for _, modify := range modifiers {
			modify(&config)
		}
		nodes = append(nodes, startNode(t, config, adminTLS))
	}
	return initCluster(t, nodes)
}

func TestRolesApplyToEveryInterface(t *testing.T) {
	directory := t.TempDir()
	credentials := map[security.Role]*tls.Config{}
	for role := security.RoleMonitor; role <= security.RoleNode; role++ {
		_, credentials[role] = issueCredential(t, directory, role.String(), role)
	}
	credentials[security.RoleNone] = credentials[security.RoleRead].Clone()
	credentials[security.RoleNone].GetClientCertificate = nil
	nodes := startTLSCluster(t, directory, credentials[security.RoleAdmin])

	// Each path with the lowest role that may call it. The empty requests change nothing.
	requiredRoles := map[security.Role][]string{
		security.RoleNone: {"/healthz", "/startupz", "/readyz", "/grpc.health.v1.Health/Check"},
		security.RoleMonitor: {
			"/", metricsPath, "/wqkv.v1.Admin/GetClusterStatus", "/wqkv.v1.Admin/ShowShard", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
		},
		security.RoleRead: {
			"/wqkv.v1.KV/Get", "/wqkv.v1.KV/BatchGet", "/wqkv.v1.KV/Scan", "/wqkv.v1.KV/ListChanges", "/wqkv.v1.KV/Lookup",
			"/wqkv.v1.KVStream/Execute", transport.MapPath, transport.SessionPath,
		},
		security.RoleWrite: {"/wqkv.v1.KV/Put", "/wqkv.v1.KV/Delete", "/wqkv.v1.KV/Add", "/wqkv.v1.KV/Resolve", "/wqkv.v1.KV/Transfer", "/wqkv.v1.KV/Hold", "/wqkv.v1.KV/Capture", "/wqkv.v1.KV/Void"},
		security.RoleAdmin: {
			"/wqkv.v1.Admin/Init", "/wqkv.v1.Admin/Reweight", "/wqkv.v1.Admin/RemoveNode", "/wqkv.v1.Admin/SetFault",
			"/wqkv.v1.Admin/ClearLostState", "/wqkv.v1.Admin/AdmitNode", "/debug/pprof/",
		},
		security.RoleNode: {"/wqkv.v1.Admin/InstallMap", "/wqkv.v1.Cell/GatherStatus"},
	}
	for role, credential := range credentials {
		client := connectNode(t, nodes[0].config, credential)
		for required, paths := range requiredRoles {
			for _, path := range paths {
				statusCode, body := client.sendHTTP(t, path, "", nil)
				if refused := statusCode == http.StatusUnauthorized || statusCode == http.StatusForbidden; refused != (role < required) {
					t.Errorf("role %s on %s: status %d %s", role, path, statusCode, body)
				}
			}
		}
		if _, body := client.sendHTTP(t, "/peer/frames", "", nil); strings.Contains(body, "role node") != (role < security.RoleNode) {
			t.Errorf("role %s on the peer path: %s", role, body)
		}

		framed := router.New(router.Config{Endpoints: []string{nodes[0].url}, Dialer: transport.Dialer{TLS: credential}})
		for required, request := range map[security.Role]*command.Command{
			security.RoleRead: {Kind: command.Get, Key: []byte("k")},
			security.RoleWrite: {
				Kind: command.Put, Key: []byte("k"), RequestID: command.NewRequestID(),
				Condition: command.Condition{Overwrite: true},
			},
			security.RoleAdmin: new(command.RestoreArguments{BackupID: 1}.BuildCommand()),
		} {
			if result, err := framed.Do(t.Context(), request); (result.Status == command.StatusDenied) != (role < required) || (role >= required && err != nil) {
				t.Errorf("role %s, framed %s: status %s, error %v", role, request.Kind, result.Status, err)
			}
		}
		// Outside a restore, a permitted Fence is invalid.
		if result, _ := framed.Do(t.Context(), new(command.FenceArguments{}.BuildCommand())); (result.Status == command.StatusDenied) != (role < security.RoleAdmin) ||
			(result.Status == command.StatusInvalid) != (role >= security.RoleAdmin) {
			t.Errorf("role %s, framed fence: status %s", role, result.Status)
		}
		framed.Close()
	}
	expectCallError(t, connectNode(t, nodes[0].config, credentials[security.RoleRead]).kv.Put, buildOverwrite("k", "v"), connect.CodePermissionDenied, "role write")
	expectCallError(t, connectNode(t, nodes[0].config, credentials[security.RoleNone]).kv.Get, &wqkvv1.GetRequest{Key: "k"}, connect.CodeUnauthenticated, "role read")
	expectCallError(t, connectNode(t, nodes[0].config, credentials[security.RoleMonitor]).kv.Get, &wqkvv1.GetRequest{Key: "k"}, connect.CodePermissionDenied, "role read")
	mustCall(t, connectNode(t, nodes[0].config, credentials[security.RoleRead]).kv.Get, &wqkvv1.GetRequest{Key: "k"})
}

func TestBrowserRequestsAreRefused(t *testing.T) {
	node := startNodes(t, 1)[0]
	_, port, _ := net.SplitHostPort(node.address)
	for _, test := range []struct {
		header         http.Header
		expectedStatus int
	}{
		{http.Header{}, http.StatusOK},
		{http.Header{"Host": {"localhost:" + port}}, http.StatusOK},
		{http.Header{"Origin": {node.url}, "Sec-Fetch-Site": {"same-origin"}}, http.StatusOK},
		{http.Header{"Origin": {"http://page.example"}}, http.StatusForbidden},
		{http.Header{"Origin": {"null"}}, http.StatusForbidden},
		{http.Header{"Sec-Fetch-Site": {"same-site"}}, http.StatusForbidden},
		{http.Header{"Host": {"page.example:" + port}, "Origin": {"http://page.example:" + port}}, http.StatusForbidden},
	} {
		if statusCode, body := node.sendHTTP(t, "/wqkv.v1.Admin/GetNodeInfo", "{}", test.header); statusCode != test.expectedStatus {
			t.Errorf("headers %v: status %d %s, expected %d", test.header, statusCode, body, test.expectedStatus)
		}
	}
	for _, header := range []http.Header{{"Host": {"page.example:" + port}}, {"Origin": {"http://page.example"}}} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.url+"/wqkv.v1.KV/Get", strings.NewReader("\x00\x00\x00\x00\x00"))
		requireNoError(t, err)
		request.Header, request.Host = header, header.Get("Host")
		request.Header.Set("Content-Type", "application/grpc")
		response, err := node.httpClient.Do(request)
		requireNoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if code := response.Trailer.Get("Grpc-Status"); code != fmt.Sprint(uint32(connect.CodePermissionDenied)) {
			t.Errorf("gRPC with headers %v: status %q, expected permission_denied", header, code)
		}
	}
	_, _, err := transport.Dialer{}.Dial(t.Context(), node.address, transport.SessionPath, http.Header{"Origin": {"http://page.example"}})
	if refusal, _ := errors.AsType[*transport.RefusalError](err); refusal == nil || refusal.StatusCode != http.StatusForbidden {
		t.Errorf("cross-origin upgrade returned %v, expected status 403", err)
	}
}

func TestFaultInjectionIsOffByDefault(t *testing.T) {
	config := buildTestConfig(t, "n1")
	config.EnableFaultInjection = DefaultConfig().EnableFaultInjection
	expectCallError(t, startNode(t, config, nil).admin.SetFault, &wqkvv1.SetFaultRequest{}, connect.CodeFailedPrecondition, "--enable-fault-injection")
}

// publicListener is a loopback listener that reports a documentation address.
type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7400} }

func TestStartupErrorsLeaveTheDataDirectoryEmpty(t *testing.T) {
	running := startNodes(t, 1)[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	clientFiles, _ := issueCredential(t, t.TempDir(), "client", security.RoleAdmin)
	for substring, modify := range map[string]func(*Config){
		"address already in use": func(config *Config) { config.ListenAddress = running.address },
		"--insecure":             func(config *Config) { config.Listener = publicListener{listener} },
		"not a node certificate": func(config *Config) { config.TLS = clientFiles },
		"node name":              func(config *Config) { config.Name = "" },
	} {
		config := buildTestConfig(t, "n2")
		modify(&config)
		if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), substring) {
			t.Errorf("Run returned %v, expected an error containing %q", err, substring)
		}
		if entries, _ := os.ReadDir(config.DataDirectory); len(entries) > 0 {
			t.Errorf("%s: the data directory contains %v", substring, entries)
		}
	}
}

// A connection with many JSON calls changes between net/http and h1server.
func TestRoleAndOriginApplyToEveryRequestOfAnHTTP1Connection(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	_, readTLS := issueCredential(t, directory, "reports", security.RoleRead)
	node := connectNode(t, startTLSCluster(t, directory, adminTLS)[0].config, readTLS)
	node.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: readTLS}}
	defer node.httpClient.CloseIdleConnections()
	for _, other := range []struct {
		method, body   string
		header         http.Header
		expectedStatus int
	}{
		{"Add", `{"key":"k","delta":1,"create":true,"idempotency_key":"a"}`, nil, http.StatusForbidden},
		{"Get", `{"key":"k"}`, http.Header{"Origin": {"http://page.example"}}, http.StatusForbidden},
		{"Get", `{"key":""}`, nil, http.StatusBadRequest},
		{"Scan", `{}`, nil, http.StatusOK},
	} {
		for range 10 {
			if statusCode, body := node.sendHTTP(t, "/wqkv.v1.KV/Get", `{"key":"k"}`, nil); !strings.Contains(body, `"found":false`) {
				t.Fatalf("Get returned %d %s", statusCode, body)
			}
		}
		if statusCode, body := node.sendHTTP(t, "/wqkv.v1.KV/"+other.method, other.body, other.header); statusCode != other.expectedStatus {
			t.Errorf("%s with headers %v returned %d %s, expected %d", other.method, other.header, statusCode, body, other.expectedStatus)
		}
	}
}
