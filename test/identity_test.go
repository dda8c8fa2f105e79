package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/workload"
)

// startTwinClusters starts two clusters with equal names, node names and shard counts.
func startTwinClusters(t *testing.T) (own, foreign *testCluster) {
	own, config := prepareCluster(t, 5, 5)
	config.ServerArguments = append(config.ServerArguments, "--cluster-name", "wqkv")
	own.startNodes(config)
	foreign = &testCluster{t: t, directory: filepath.Join(own.directory, "foreign")}
	config.DataDirectory, config.BasePort = foreign.directory, config.BasePort+15
	foreign.startNodes(config)
	return own, foreign
}

// restartAtAddress kills node and starts it with its data at address, outside the local cluster's control.
func (c *testCluster) restartAtAddress(node devcluster.Node, address string) devcluster.Node {
	requireNoError(c.t, c.KillNodes(node))
	node.APIURL, node.LogFile = "http://"+address, node.LogFile+".moved"
	node.Command = slices.Concat(node.Command, []string{"--listen", address})
	c.startProcess(node)
	return node
}

func (c *testCluster) getClusterID() string {
	clusterMap, err := c.FetchMap(c.t.Context())
	requireNoError(c.t, err)
	return fmt.Sprintf("%016x", clusterMap.ClusterID)
}

func TestForeignNodeAtMemberAddressIsNeverUsed(t *testing.T) {
	own, foreign := startTwinClusters(t)
	ctx, allEndpoints, clusterID := t.Context(), own.Endpoints, own.getClusterID()
	data, foreignData := dataSet{"account", 64, 20}, dataSet{"account", 64, 30}
	own.writeData(data)
	foreign.writeData(foreignData)
	own.Endpoints = slices.Delete(slices.Clone(allEndpoints), 2, 3)
	foreign.Endpoints = slices.Delete(foreign.Endpoints, 2, 3)
	load := own.startReleasedLoad("released", own.Endpoints)

	requireNoError(t, own.KillNodes(own.Nodes[2]))
	foreignNode := foreign.restartAtAddress(foreign.Nodes[2], own.Nodes[2].GetAddress())
	for range 5 {
		load.waitForProgress()
		own.verifyData(data)
	}
	load.stop()

	// Each node's embedded router.
	for index := range data.keyCount {
		service := wqkvv1connect.NewKVClient(own.HTTPClient, own.Endpoints[index%len(own.Endpoints)])
		response, err := service.Get(ctx, connect.NewRequest(&wqkvv1.GetRequest{Key: data.getKey(index)}))
		if err != nil || string(response.Msg.Value) != string(data.getValue(index)) {
			t.Fatalf("Get of %s returned %v, error %v", data.getKey(index), response, err)
		}
	}
	// gRPC and JSON callers that name the cluster.
	for index, option := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
		httpClient := workload.NewHTTPClient(nil, index == 0)
		defer httpClient.CloseIdleConnections()
		for _, endpoint := range []string{own.Endpoints[0], foreignNode.APIURL} {
			service, request := wqkvv1connect.NewKVClient(httpClient, endpoint, option), connect.NewRequest(&wqkvv1.GetRequest{Key: data.getKey(0)})
			_, err := service.Get(ctx, request)
			requireNoError(t, err)
			request.Header().Set(identity.ClusterHeader, clusterID)
			if _, err = service.Get(ctx, request); (err != nil) != (endpoint == foreignNode.APIURL) || err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("Get at %s returned error %v, expected unavailable from the foreign node only", endpoint, err)
			}
		}
	}
	// A forwarded admin call.
	_, err := own.ConnectAdmin(own.Endpoints[0]).ClearLostState(ctx, connect.NewRequest(&wqkvv1.ClearLostStateRequest{Node: foreignNode.ID}))
	if err == nil || !strings.Contains(err.Error(), "wrong node") {
		t.Errorf("the error of an admin call for the dead node is %v, expected a refusal by the foreign node", err)
	}

	// Endpoints that include the foreign node's address.
	own.Endpoints = allEndpoints
	for range 10 {
		own.verifyData(data)
	}
	written, backupDirectory := dataSet{"written", 64, 20}, filepath.Join(own.directory, "backup")
	own.writeData(written)
	requireNoError(t, own.runCommand("backup", backupDirectory))
	if output, _ := own.runBinary("restore", backupDirectory, "--dry-run", "--json"); !strings.Contains(strings.ReplaceAll(output, " ", ""), `"keys":224,`) {
		t.Errorf("the backup is %s, expected 224 keys", output)
	}
	page, err := foreign.openClient().Scan(ctx, client.ScanRequest{Limit: 1000})
	if err != nil || len(page.Entries) != foreignData.keyCount {
		t.Errorf("the foreign cluster has %d keys, error %v; expected its own %d", len(page.Entries), err, foreignData.keyCount)
	}
}

func TestEndpointsOfTwoClustersAreRefused(t *testing.T) {
	own, foreign := startTwinClusters(t)
	requireNoError(t, own.runCommand("add", "balance", "1", "--create"))
	clusterID := own.getClusterID()
	own.Endpoints = []string{foreign.Endpoints[0], own.Endpoints[0], foreign.Endpoints[1]}
	for _, arguments := range [][]string{{"get", "balance"}, {"status"}, {"export", filepath.Join(own.directory, "export.csv"), "--retry-timeout=5s"}} {
		if err := own.runCommand(arguments...); err == nil || !strings.Contains(err.Error(), "different clusters") {
			t.Errorf("the error of %q is %v, expected a refusal of the endpoints", arguments, err)
		}
		requireNoError(t, own.runCommand(append(arguments, "--cluster-id", clusterID)...))
		if err := foreign.runCommand(append(arguments, "--cluster-id", clusterID)...); err == nil {
			t.Errorf("%q succeeded on another cluster than --cluster-id", arguments)
		}
	}
}

func TestLogWithoutMapJoinsNoOtherCluster(t *testing.T) {
	own, foreign := startTwinClusters(t)
	requireNoError(t, errors.Join(own.KillNodes(own.Nodes[2]), foreign.KillNodes(foreign.Nodes[2])))
	intruder := own.Nodes[2]
	intruder.Command = slices.Concat(intruder.Command, []string{"--data-dir", foreign.Nodes[2].DataDirectory})
	intruder.LogFile += ".foreign"
	requireNoError(t, os.Remove(filepath.Join(foreign.Nodes[2].DataDirectory, "cluster-map")))
	own.startProcess(intruder)
	own.waitForLogLine(intruder, "has the log of cluster")
	own.waitForReadiness(intruder, http.StatusServiceUnavailable, "not initialized")
}
