package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

func TestStatusOfAnotherCellSurvivesItsDelegate(t *testing.T) {
	nodes := startNodes(t, 16)
	request := buildInitRequest(nodes)
	request.Settings.CellSize = 8
	mustCall(t, nodes[0].admin.Init, request)
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	summaries := mustCall(t, nodes[0].admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{}).Nodes
	findCell := func(name string) uint32 {
		return summaries[slices.IndexFunc(summaries, func(node *wqkvv1.NodeSummary) bool { return node.Name == name })].Cell
	}
	var names []string
	gatherRequest := &wqkvv1.GatherStatusRequest{}
	for _, node := range nodes {
		if name := node.config.Name; findCell(name) != findCell("n1") {
			names, gatherRequest.Requests = append(names, name), append(gatherRequest.Requests, &wqkvv1.GetNodeStatusRequest{Node: name})
		}
	}
	slices.Sort(names)
	delegate := nodes[slices.IndexFunc(nodes, func(node *testNode) bool { return node.config.Name == selectDelegate("n1", names) })]

	stream, err := wqkvv1connect.NewCellClient(delegate.httpClient, delegate.url).GatherStatus(t.Context(), connect.NewRequest(gatherRequest))
	requireNoError(t, err)
	var gathered []string
	for stream.Receive() {
		gathered = append(gathered, stream.Msg().Info.Name)
	}
	if slices.Sort(gathered); stream.Err() != nil || !slices.Equal(gathered, names) {
		t.Errorf("the delegate reported %v, error %v; expected %v", gathered, stream.Err(), names)
	}

	expectOnlyDelegateMissing := func(expectedError string) {
		t.Helper()
		waitForStatus(t, nodes[0], "all shards serve, and only the delegate has the error "+expectedError, func(status *wqkvv1.ClusterStatus) bool {
			return status.AllShardsServing && !slices.ContainsFunc(status.Nodes, func(node *wqkvv1.NodeSummary) bool {
				if node.Name == delegate.config.Name {
					return node.Health != "down" || !strings.Contains(node.StatusError, expectedError)
				}
				return node.StatusError != ""
			})
		})
	}
	mustCall(t, delegate.admin.SetFault, &wqkvv1.SetFaultRequest{NetworkDelay: durationpb.New(time.Hour)})
	expectOnlyDelegateMissing("no answer within 1s")
	delegate.stop()
	expectOnlyDelegateMissing("connection refused")
}
