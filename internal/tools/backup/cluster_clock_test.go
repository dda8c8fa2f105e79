package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

func TestClockOffsetFollowsMajorityOfNodes(t *testing.T) {
	const expected = -5 * time.Minute
	clusterMap, servers := &placement.Map{}, map[string]*httptest.Server{}
	for _, offset := range []time.Duration{24 * time.Hour, 24 * time.Hour, expected, expected, expected} {
		server := httptest.NewServer(connect.NewUnaryHandlerSimple(wqkvv1connect.AdminGetNodeInfoProcedure, func(context.Context, *wqkvv1.GetNodeInfoRequest) (*wqkvv1.NodeInfo, error) {
			return &wqkvv1.NodeInfo{UnixMs: time.Now().Add(offset).UnixMilli()}, nil
		}))
		defer server.Close()
		clusterMap.Nodes, servers[server.URL] = append(clusterMap.Nodes, placement.Node{Address: server.URL}), server
	}
	offset := MeasureClockOffset(t.Context(), clusterMap, func(target identity.Target) (connect.HTTPClient, string) {
		return servers[target.Address].Client(), target.Address
	})
	if (offset - expected).Abs() > time.Minute {
		t.Errorf("the offset is %v, expected %v", offset, expected)
	}
}

func TestRestoreIgnoresDateOfBackupFromFastClock(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond)
	dated := &Backup{Manifest: &Manifest{FinishedAt: now.Add(24 * time.Hour), Shards: []ShardFile{{RequestHorizonMs: now.UnixMilli()}}}}
	if horizon, err := dated.FindRequestHorizon(RestoreOptions{}); err != nil || !horizon.Equal(now) {
		t.Errorf("the horizon is %v with error %v, expected %v", horizon, err, now)
	}
	_, err := dated.FindRequestHorizon(RestoreOptions{ClockOffset: -time.Hour})
	requireErrorText(t, err, "request IDs dated up to")
}

func TestClockOffsetOfOlderNodeComesFromDateHeader(t *testing.T) {
	for _, lead := range []time.Duration{-5 * time.Minute, 5 * time.Minute} {
		date := time.Now().Add(lead).Truncate(time.Second)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/proto") // an empty NodeInfo
			writer.Header().Set("Date", date.UTC().Format(http.TimeFormat))
		}))
		defer server.Close()
		maxOffset := time.Until(date)
		offset := measureNodeOffset(t.Context(), wqkvv1connect.NewAdminClient(server.Client(), server.URL))
		if minOffset := time.Until(date); offset == nil || *offset < minOffset || *offset > maxOffset {
			t.Errorf("the offset is %v, expected %v to %v", offset, minOffset, maxOffset)
		}
	}
	now := time.Date(2030, 1, 1, 0, 0, 0, 999e6, time.UTC)
	if offset := computeDateOffset(now.Format(http.TimeFormat), now, now); offset == nil || *offset != 0 {
		t.Errorf("the offset of an equal clock is %v, expected 0", offset)
	}
}
