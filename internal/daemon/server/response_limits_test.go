package server

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

func TestResponseBudgetFollowsCallerBuffers(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5, func(config *Config) { config.maxBufferBytes = 16 << 20 }))
	mustCall(t, nodes[0].kv.Put, buildOverwrite("large", strings.Repeat("v", command.MaxValueBytes)))
	keys := slices.Repeat([]string{"large"}, 258)
	expectCallError(t, nodes[0].kv.BatchGet, &wqkvv1.BatchGetRequest{Keys: keys}, connect.CodeInvalidArgument, "limit of 16777216 bytes per response")
	mustCall(t, nodes[1].kv.BatchGet, &wqkvv1.BatchGetRequest{Keys: keys[:256]})
}

func TestErrorsQuoteOnlyTheStartOfTheirInput(t *testing.T) {
	node, input := initCluster(t, startNodes(t, 5))[0], strings.Repeat("<", 500_000)
	for path, format := range map[string]string{
		"KV/Get": `{"%s": 1}`, "KV/Add": `{"delta": "%s"}`, "KV/Put": `{"value": "%s"}`, "KV/BatchGet": `{"%s": ]}`, "KV/Scan": `{"cursor": "%s"}`,
		"Admin/GetNodeInfo": `{"%s": 1}`, "Admin/GetNodeStatus": `{"node": "%s"}`,
	} {
		if status, body := node.sendHTTP(t, "/wqkv.v1."+path, fmt.Sprintf(format, input), nil); status != http.StatusBadRequest || len(body) > 4<<10 {
			t.Errorf("%s returned status %d with %d bytes, expected 400 with at most 4 KiB", path, status, len(body))
		}
	}
}
