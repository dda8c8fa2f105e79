package examples_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// preparePython generates the stubs and returns the example's command. PYTHON selects an interpreter that has grpcio.
func preparePython(t *testing.T) []string {
	python, stubs := cmp.Or(os.Getenv("PYTHON"), "python3"), t.TempDir()
	requireCommand(t, python, "-c", "import grpc, google.protobuf")
	plugin, _ := exec.LookPath("grpc_python_plugin") // protoc reports a missing one
	requireCommand(t, "protoc", "-I../api", "--plugin=protoc-gen-grpc="+plugin, "--python_out="+stubs, "--grpc_out="+stubs, "wqkv/v1/kv.proto", "wqkv/v1/stream.proto")
	return []string{"env", "PYTHONPATH=" + stubs, python, "python/grpc_client.py"}
}

func prepareNode(t *testing.T) []string {
	requireCommand(t, "npm", "ls", "--prefix=node")
	return []string{"node", "node/grpc_client.js"}
}

var prepareByLanguage = map[string]func(*testing.T) []string{"python": preparePython, "node": prepareNode}

// startLossyProxy forwards gRPC to address, but answers an Add with 502: after forwarding it if shouldDeliver returns true.
func startLossyProxy(t *testing.T, address string, shouldDeliver func(*http.Request) bool) string {
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forwarder.Transport = newHTTP2Transport(t)
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	forwarder.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == wqkvv1connect.KVAddProcedure {
			return errors.New("dropped")
		}
		return nil
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == wqkvv1connect.KVAddProcedure && !shouldDeliver(request) {
			writer.WriteHeader(http.StatusBadGateway)
		} else {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestGRPCClients(t *testing.T) {
	const settled = "deposit: applied, balance 100\nrepeat: applied, balance 100\noverdraft: not applied, below_min_balance\nupdates: 8\nvalues: 100 none xxxxxxxx\n"
	const canceled = "deposit: not applied, canceled\nrepeat: not applied, canceled\noverdraft: not applied, canceled\nupdates: 8\nvalues: none none xxxxxxxx\n"
	binary := buildBinary(t, "../cmd/wqkv")
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: binary})
	addresses := listAddresses(cluster)
	// Until all replicas have recovered, a death costs the recovery timeout, which exceeds the examples' call timeout.
	for _, address := range addresses {
		routertest.WaitUntil(t, address+" has started", func() bool { return postJSON(address, "/startupz", "") == http.StatusOK })
	}
	// The first address is dead, so every way to the cluster must fail over.
	requireNoError(t, cluster.SignalNode("n1", syscall.SIGKILL))
	startNamedBalancer := func(t *testing.T) string {
		address, _ := startBalancer(t, filepath.Base(t.Name()), cluster)
		return address
	}
	for language, prepare := range prepareByLanguage {
		t.Run(language, func(t *testing.T) {
			command := prepare(t)
			for _, path := range []string{command[len(command)-1], "node/channel.js", "service_config.json"} {
				_, err := os.Stat(path) // registers the file with the test cache
				requireNoError(t, err)
			}
			for _, test := range []struct {
				name, expected string
				startTarget    func(*testing.T) string
			}{
				{"direct", settled, func(*testing.T) string { return "ipv4:" + strings.Join(addresses, ",") }},
				{"proxy", settled, func(t *testing.T) string {
					path := filepath.Join(t.TempDir(), "socket")
					startListener(t, "unix", path, binary, "proxy", "--listen=unix:"+path, "--endpoints="+strings.Join(addresses, ","))
					return "unix:" + path
				}},
				{"haproxy", settled, startNamedBalancer},
				{"nginx", settled, startNamedBalancer},
				{"lost-responses", settled, func(t *testing.T) string {
					return startLossyProxy(t, addresses[1], func(*http.Request) bool { return true })
				}},
				{"lost-requests", canceled, func(t *testing.T) string {
					return startLossyProxy(t, addresses[1], func(*http.Request) bool { return false })
				}},
			} {
				t.Run(test.name, func(t *testing.T) {
					process := exec.CommandContext(t.Context(), command[0], append(command[1:], t.Name(), test.startTarget(t))...)
					process.Stderr = t.Output()
					if output, err := process.Output(); err != nil || string(output) != test.expected {
						t.Errorf("the example printed %q with error %v, expected %q", output, err, test.expected)
					}
				})
			}
		})
	}
}

func TestGRPCClientsReportNoOutcomeOfAnotherWrite(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: buildBinary(t, "../cmd/wqkv")})
	store, err := client.New(t.Context(), client.Config{Endpoints: cluster.ListEndpoints(), Timeout: time.Minute})
	requireNoError(t, err)
	defer store.Close()
	applyOtherAddFirst := func(request *http.Request) bool {
		const grpcPrefixBytes = 5
		var add wqkvv1.AddRequest
		body, err := io.ReadAll(request.Body)
		if err != nil || proto.Unmarshal(body[grpcPrefixBytes:], &add) != nil {
			return false
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		_, err = store.Add(request.Context(), client.AddRequest{Key: add.Key, Delta: 7, Create: true, IdempotencyKey: add.GetIdempotencyKey()})
		return err == nil
	}
	for language, prepare := range prepareByLanguage {
		t.Run(language, func(t *testing.T) {
			command := append(prepare(t), t.Name(), startLossyProxy(t, listAddresses(cluster)[0], applyOtherAddFirst))
			output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
			if err == nil || bytes.Contains(output, []byte("deposit: ")) || !bytes.Contains(output, []byte("FAILED_PRECONDITION")) {
				t.Errorf("the example printed %q with error %v, expected FAILED_PRECONDITION and no outcome", output, err)
			}
		})
	}
}

// grpc-js discards the results that it has buffered when a stream ends with an error.
func TestNodeStreamLosesNoResultInADrain(t *testing.T) {
	const depositCount = 200_000
	prepareNode(t)
	_, err := os.Stat("node/stream_client.js") // registers the file with the test cache
	requireNoError(t, err)
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: buildBinary(t, "../cmd/wqkv"), ServerArguments: []string{"--shutdown-timeout=5s"}})
	store, err := client.New(t.Context(), client.Config{Endpoints: cluster.ListEndpoints()})
	requireNoError(t, err)
	defer store.Close()
	address, _ := startBalancer(t, "haproxy", cluster, "balance leastconn", "balance first") // selects n1 while it is ready
	process := exec.CommandContext(t.Context(), "node", "node/stream_client.js", "k", fmt.Sprint(depositCount), address)
	var output strings.Builder
	process.Stdout, process.Stderr = &output, t.Output()
	requireNoError(t, process.Start())
	readBalance := func() string {
		entry, err := store.Get(t.Context(), "k")
		requireNoError(t, err)
		return string(entry.Value)
	}
	routertest.WaitUntil(t, "deposits flow", func() bool { return readBalance() != "" })
	requireNoError(t, cluster.SignalNode("n1", syscall.SIGTERM))
	requireNoError(t, process.Wait())
	if expected := fmt.Sprintf("applied: %d, streams: 2, failed streams: 0\n", depositCount); output.String() != expected || readBalance() != fmt.Sprint(depositCount) {
		t.Errorf("the example printed %q and the balance is %s, expected %q", &output, readBalance(), expected)
	}
}
