package backup

import (
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

// measureTestClocks starts a node for each of offsets, and downCount further ones that fail.
func measureTestClocks(t *testing.T, offsets []time.Duration, downCount int) ClockBounds {
	clusterMap, servers := &placement.Map{}, map[string]*httptest.Server{}
	for index := range len(offsets) + downCount {
		server := httptest.NewServer(connect.NewUnaryHandlerSimple(wqkvv1connect.AdminGetNodeInfoProcedure, func(context.Context, *wqkvv1.GetNodeInfoRequest) (*wqkvv1.NodeInfo, error) {
			if index >= len(offsets) {
				return nil, errors.New("the node is down")
			}
			return &wqkvv1.NodeInfo{UnixMs: time.Now().Add(offsets[index]).UnixMilli()}, nil
		}))
		defer server.Close()
		clusterMap.Nodes, servers[server.URL] = append(clusterMap.Nodes, placement.Node{Address: server.URL}), server
	}
	return MeasureClockBounds(t.Context(), clusterMap, func(target identity.Target) (connect.HTTPClient, string) {
		return servers[target.Address].Client(), target.Address
	})
}

func TestClockOffsetFollowsMajorityOfNodes(t *testing.T) {
	const day, behind = 24 * time.Hour, -5 * time.Minute
	for name, testCase := range map[string]struct {
		offsets   []time.Duration
		downCount int
		expected  ClockBounds
	}{
		"a majority against this machine":           {[]time.Duration{day, day, behind, behind, behind}, 0, ClockBounds{behind, behind}},
		"a bare majority against this machine":      {[]time.Duration{behind, behind, behind}, 2, ClockBounds{behind, behind}},
		"a fast minority beside a node that's down": {[]time.Duration{day, day, 0, 0}, 1, ClockBounds{}},
		"a slow minority beside two":                {[]time.Duration{behind, behind, 0}, 2, ClockBounds{behind, 0}},
		"this machine is the one slow node":         {[]time.Duration{0, day, day}, 2, ClockBounds{0, day}},
		"one fast node beside two that are down":    {[]time.Duration{0, 0, day}, 2, ClockBounds{}},
		"no node agrees with this machine":          {[]time.Duration{day, day, behind}, 2, ClockBounds{behind, day}},
		"only a minority answers":                   {[]time.Duration{day, day}, 3, ClockBounds{0, day}},
		"a minority agrees with this machine":       {[]time.Duration{0, day, day, day}, 1, ClockBounds{day, day}},
		"no answer":                                 {nil, 5, ClockBounds{}},
		"just under half of many nodes":             {slices.Concat(slices.Repeat([]time.Duration{day}, 10), slices.Repeat([]time.Duration{behind}, 11)), 0, ClockBounds{behind, behind}},
	} {
		bounds := measureTestClocks(t, testCase.offsets, testCase.downCount)
		if (bounds.Lower-testCase.expected.Lower).Abs() > time.Minute || (bounds.Upper-testCase.expected.Upper).Abs() > time.Minute {
			t.Errorf("%s: the bounds are %v, expected %v", name, bounds, testCase.expected)
		}
	}
}

func TestRestoreNamesClocksThatDisagree(t *testing.T) {
	if note := (ClockBounds{Lower: time.Hour, Upper: time.Hour + time.Second}).DescribeDisagreement(); note != "" {
		t.Errorf("clocks that agree have the note %q, expected none", note)
	}
	note := ClockBounds{Lower: -3 * time.Second, Upper: 1197 * time.Second}.DescribeDisagreement()
	if !strings.Contains(note, "differ by 20m0s") || !strings.Contains(note, "19m57s ahead") {
		t.Errorf("the note is %q, expected the difference 20m0s and the lead 19m57s", note)
	}
}
