package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func TestForgottenWriteIsRefusedThroughEachInterface(t *testing.T) {
	settings := &wqkvv1.ClusterSettings{ShardCount: 1, RequestRetention: durationpb.New(10 * time.Second), IdempotencyRetention: durationpb.New(time.Second)}
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], Settings: settings})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	store := openBackupTestClient(t, cluster)

	// The caller's clock is ahead, so that a stall longer than the retention expires no write before its first send.
	readClock := func() time.Time { return time.Now().Add(3 * time.Second) }
	var commands [][]string
	for index, arguments := range [][]string{
		{"put", "payer", "100"},
		{"add", "payee", "0", "--create"},
		{"delete", "other", "--overwrite"},
		{"transfer", "payer", "payee", "10"},
	} {
		arguments = append(arguments, "--idempotency-key", fmt.Sprint(index), "--first-sent-at", readClock().Format(time.RFC3339Nano))
		runCommand(t, exitSuccess, arguments...)
		commands = append(commands, arguments)
	}
	runCommand(t, exitUsage, "add", "payer", "-1", "--idempotency-key", "unset", "--first-sent-at", time.Time{}.Format(time.RFC3339))
	debit := client.AddRequest{Key: "payer", Delta: -1, IdempotencyKey: "debit", FirstSentAt: readClock()}
	_, err := store.Add(t.Context(), debit)
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		_, err = store.Add(t.Context(), debit)
	}
	if !errors.Is(err, client.ErrFailedPrecondition) {
		t.Fatalf("the resend returned %v, expected %v", err, client.ErrFailedPrecondition)
	}

	for _, arguments := range commands {
		requireSubstring(t, runCommand(t, exitFailedPrecondition, arguments...).stderr, "first_sent_at is older")
		runCommand(t, exitFailedPrecondition, append([]string{"resolve"}, arguments...)...)
	}
	body := fmt.Sprintf(`{"key": "payer", "delta": -1, "idempotency_key": "debit", "first_sent_at": %q}`, debit.FirstSentAt.Format(time.RFC3339Nano))
	response, err := http.Post(cluster.ListEndpoints()[0]+"/wqkv.v1.KV/Add", "application/json", strings.NewReader(body))
	failOnError(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	failOnError(t, err)
	requireSubstring(t, string(answer), "failed_precondition")
	requireSubstring(t, runCommand(t, exitSuccess, "get", "payer").stdout, "89")
}
