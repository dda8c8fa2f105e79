package examples_test

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// postJSON returns the HTTP status of a call on a new connection, or 0 if there was no response.
func postJSON(address, path, body string) int {
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := httpClient.Post("http://"+address+path, "application/json", strings.NewReader(body))
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// A Get without a key needs no quorum, so its 400 shows that a node got the call.
func TestHAProxyUsesLiveNodesIfNoneIsReady(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: buildBinary(t, "../cmd/wqkv")})
	addresses := listAddresses(cluster)
	for _, node := range cluster.Describe().Nodes[2:] {
		requireNoError(t, cluster.SignalNode(node.ID, syscall.SIGKILL))
	}
	for _, address := range addresses[:2] {
		routertest.WaitUntil(t, "a survivor is unready", func() bool { return postJSON(address, "/readyz", "") == http.StatusServiceUnavailable })
	}
	// HAProxy presumes a server ready until its first check, so the added rule rejects connections until then.
	address, _ := startBalancer(t, "haproxy", cluster, "    bind ", "    tcp-request connection reject if { nbsrv(wqkv_ready) gt 0 }\n    bind ")
	routertest.WaitUntil(t, "a survivor gets a call", func() bool { return postJSON(address, "/wqkv.v1.KV/Get", "{}") == http.StatusBadRequest })
}

func TestNginxUsesRestartedNodesIfAllHaveFailed(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: buildBinary(t, "../cmd/wqkv")})
	// With the default fail_timeout of 10 s, the restarts would have to be faster than that.
	var replacements []string
	for index, address := range listAddresses(cluster) {
		replacements = append(replacements, fmt.Sprintf("127.0.0.1:%d;", 7400+index), address+" fail_timeout=1h;")
	}
	_, address := startBalancer(t, "nginx", cluster, replacements...)
	for _, node := range cluster.Describe().Nodes {
		requireNoError(t, cluster.SignalNode(node.ID, syscall.SIGKILL))
		routertest.WaitUntil(t, node.ID+" is dead", func() bool { return postJSON(node.GetAddress(), "/healthz", "") == 0 })
		for range 10 {
			if status := postJSON(address, "/wqkv.v1.KV/Get", "{}"); status != http.StatusBadRequest {
				t.Fatalf("without %s, an invalid Get returned the status %d, expected a node's 400", node.ID, status)
			}
		}
		requireNoError(t, cluster.RestartNode(node.ID))
		routertest.WaitUntil(t, node.ID+" listens", func() bool { return postJSON(node.GetAddress(), "/healthz", "") == http.StatusOK })
	}
}
