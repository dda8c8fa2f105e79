package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/network/security"
)

func TestOnlyNodesCopyArchiveFilesUnderTLS(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	nodes := startTLSCluster(t, directory, adminTLS, func(config *Config) { config.Engine.Archive.TailBytes = 256 })
	for index := range 20 {
		mustCall(t, nodes[0].kv.Add, &wqkvv1.AddRequest{Key: "account", Delta: new(int64(1)), Create: true, IdempotencyKey: fmt.Sprint(index)})
	}
	waitForStatus(t, nodes[0], "every node has the archive's files", func(status *wqkvv1.ClusterStatus) bool {
		return status.Archive.GetFileCount() > 0 && !slices.ContainsFunc(status.Nodes, func(node *wqkvv1.NodeSummary) bool {
			return node.Archive.GetFileCount() != status.Archive.FileCount || node.Archive.GetMissingCount() > 0
		})
	})
	if _, body := nodes[0].sendHTTP(t, "/peer/archive", "", nil); !strings.Contains(body, "role node") {
		t.Errorf("an admin's request for a file got %q, expected a refusal for its role", body)
	}
}
