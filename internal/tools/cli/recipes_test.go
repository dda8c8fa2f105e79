package cli

import (
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// startClusterWithForgottenKey returns once the cluster's one shard has forgotten an idempotency key.
func startClusterWithForgottenKey(t *testing.T) {
	settings := &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 1, IdempotencyRetention: durationpb.New(4 * time.Second)}
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: 5, Settings: settings})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	// The clock is ahead, so that a stall longer than the retention does not expire the write before its first send.
	opening := []string{"put", "account/1", "0", "--idempotency-key=signup/1", "--first-sent-at", time.Now().Add(3 * time.Second).Format(time.RFC3339)}
	runCommand(t, exitSuccess, opening...)
	resolveOpening := append([]string{"resolve"}, opening...)
	for deadline := time.Now().Add(2 * time.Minute); Run(t.Context(), resolveOpening, nil, io.Discard, io.Discard) != exitFailedPrecondition; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatal("the idempotency key was not forgotten")
		}
	}
}

func TestReconciliationRecipeCancelsAfterKeysWereForgotten(t *testing.T) {
	page, err := os.ReadFile("../../../docs/payments.md")
	failOnError(t, err)
	resolveLine := regexp.MustCompile(`(?m)^wqkv (resolve .*)$`).FindSubmatch(page)[1]
	startClusterWithForgottenKey(t)
	t.Setenv("sent_at", time.Now().Format(time.RFC3339Nano))
	requireSubstring(t, runCommand(t, exitRejected, splitInShell(t, string(resolveLine))...).stdout, "canceled")
}

func TestRefundRecipeAppliesAfterOrderIsForgotten(t *testing.T) {
	_, refundSection, _ := strings.Cut(readPageUntil(t, "payments.md", "### Refund limit"), "### Refund\n")
	startClusterWithForgottenKey(t)
	// No stall can then make the shard forget the time of a later command.
	runCommand(t, exitSuccess, "settings", "set", "idempotency_retention=unlimited")
	runShellBlocks(t, readPageUntil(t, "payments.md", "## Payments\n"))
	t.Setenv("sent_at", "2020-01-01T00:00:00Z")
	runShellBlocks(t, refundSection)
	expectValue(t, "alice", "60")
}
