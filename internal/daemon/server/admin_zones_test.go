package server

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

// startZonedNodes starts one node for each letter of zones.
func startZonedNodes(t *testing.T, zones string) []*testNode {
	return startNodes(t, len(zones), func(config *Config) {
		config.Zone, zones = zones[:1], zones[1:]
	})
}

func TestInitRefusesCriticalZoneUnlessAllowed(t *testing.T) {
	nodes := startZonedNodes(t, "aaabc")
	request := buildInitRequest(nodes)
	expectCallError(t, nodes[0].admin.Init, request, connect.CodeInvalidArgument, `critical zones: ["a"]`)
	request.AllowCriticalZones = true
	if mustCall(t, nodes[0].admin.Init, request).Resumed {
		t.Error("the refused call has created the cluster")
	}
	// A cluster of an earlier release has such a layout too, and its init must stay repeatable.
	mustCall(t, nodes[0].admin.Init, buildInitRequest(nodes))
}

// The refusal is tested without processes, since a stall of the test's machine can make the departing node faulty.
func TestDepartureMustNotAddCriticalZones(t *testing.T) {
	for zones, isRefused := range map[string]bool{"caaabb": true, "cbbbaaa": true, "bbcaaa": true, "aaabbc": false, "aaaaaa": false, "baaaaa": false, "aaaaaabc": false} {
		var nodes []placement.Node
		for index := range zones {
			nodes = append(nodes, placement.Node{Name: fmt.Sprint("n", index+1), Address: fmt.Sprint("host:", index+1), Zone: zones[index : index+1]})
		}
		current, err := placement.NewMap(placement.Config{ShardCount: 8, Settings: placement.Settings{ReplicaCount: 5}}, nodes)
		requireNoError(t, err)
		next, err := current.DrainNode("n1")
		requireNoError(t, err)
		_, err = checkDepartureZones(current, next, "n1", func() bool { return false })
		if (err != nil) != isRefused {
			t.Errorf("zones %s without the first node: got the error %v, expected a refusal: %t", zones, err, isRefused)
		}
	}
}

func TestLastNodeOfZoneLeavesIfFaultyOrAllowed(t *testing.T) {
	for _, isFaulty := range []bool{false, true} {
		t.Run(fmt.Sprint("faulty ", isFaulty), func(t *testing.T) {
			nodes := initCluster(t, startZonedNodes(t, "aaabbc"))
			if isFaulty {
				nodes[5].stop()
			}
			request := &wqkvv1.RemoveNodeRequest{Node: "n6", AllowCriticalZones: !isFaulty}
			if warning := mustCall(t, nodes[0].admin.RemoveNode, request).Warning; !strings.Contains(warning, "critical zones") {
				t.Errorf("the warning is %q, expected the critical zones", warning)
			}
			waitUntil(t, "n6 is removed", func() bool { return mustCall(t, nodes[0].admin.RemoveNode, request).Done })
		})
	}
}
