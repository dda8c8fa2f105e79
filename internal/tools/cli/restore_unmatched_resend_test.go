package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// A backup of a small cluster downloads four shards at a time, so shard 5 waits for one of them.
const firstDownloadCount, lateShard = 4, 5

// splitBackup is a cluster whose backup has the payer before some payments, and the payee after them.
type splitBackup struct {
	cluster      *devcluster.Cluster
	source       *backup.Source
	store        *client.Client
	payer, payee string
	// directory and restoreResult are set by restoreAround.
	directory     string
	restoreResult backupResult
}

func startSplitBackup(t *testing.T, hasAccounts bool) *splitBackup {
	settings := &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: lateShard}
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: 5, Settings: settings})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	s := &splitBackup{cluster: cluster, store: openBackupTestClient(t, cluster)}
	s.source = &backup.Source{Cluster: connectBulkCluster(t, cluster), BuildClient: responseFilter(func(*http.Response) {}).buildClient, NoSnapshot: true}
	keys := map[quorum.ShardID]string{}
	for index := 0; len(keys) < lateShard; index++ {
		key := fmt.Sprint("key/", index)
		keys[s.source.Router.FindShard([]byte(key))] = key
	}
	s.payer, s.payee = keys[1], keys[lateShard]
	for _, key := range []string{s.payer, s.payee} {
		if hasAccounts {
			runCommand(t, exitSuccess, "account", "create", key, "--asset", "USD", "--min-balance=-100")
		} else {
			runCommand(t, exitSuccess, "add", key, "0", "--create")
		}
	}
	return s
}

// restoreAround returns a client of the restored cluster.
func (s *splitBackup) restoreAround(t *testing.T, sendPayments func() error) *client.Client {
	var downloadCount atomic.Int64
	var paymentError error
	paid := make(chan struct{})
	s.directory = t.TempDir()
	_, err := backup.Create(t.Context(), s.source, s.directory, func(phase string, fraction float64) {
		if phase != "backing up" || fraction == 0 {
			return
		}
		if downloadCount.Add(1) == firstDownloadCount {
			paymentError = sendPayments()
			close(paid)
		}
		<-paid
	})
	failOnError(t, err)
	failOnError(t, paymentError)
	failOnError(t, s.cluster.Stop())
	target := startRestoreTarget(t)
	s.restoreResult = runJSONCommand[backupResult](t, exitSuccess, "restore", s.directory, "--accept-unmatched")
	return openBackupTestClient(t, target)
}

func (s *splitBackup) requirePayeeBalance(t *testing.T, expected string) {
	t.Helper()
	requireSubstring(t, runCommand(t, exitSuccess, "export", "--prefix", s.payee).stdout, s.payee+","+expected+",")
}

// requireListedHolds compares the result of the restore with the payer's holds that have expired.
func (s *splitBackup) requireListedHolds(t *testing.T, restored *client.Client) {
	t.Helper()
	page, err := restored.ListHolds(t.Context(), client.ListHoldsRequest{Key: s.payer})
	failOnError(t, err)
	expected, listed := map[string]jsonHold{}, map[string]jsonHold{}
	for _, hold := range page.Holds {
		if hold.ExpiresAt.Year() <= 1970 {
			expected[hold.IdempotencyKey] = buildJSONHold(hold)
		}
	}
	for _, hold := range s.restoreResult.UncapturableHolds {
		listed[hold.IdempotencyKey] = hold
	}
	if _, ok := listed["captured"]; !ok || !reflect.DeepEqual(listed, expected) {
		t.Errorf("uncapturable_holds is %+v, expected %+v, which must include the key \"captured\"", listed, expected)
	}
	table := runCommand(t, exitSuccess, "restore", s.directory, "--accept-unmatched", "--dry-run").stdout
	requireSubstring(t, strings.Join(strings.Fields(table), " "), s.payer+" captured 30 "+s.payee)
}

// restartHistory returns its error, since it runs outside the test's goroutine.
func restartHistory(ctx context.Context) error {
	for _, setting := range []string{"history_retention=off", "history_retention=720h"} {
		var output strings.Builder
		if exitCode := Run(ctx, []string{"settings", "set", setting, "--confirm"}, strings.NewReader(""), &output, &output); exitCode != exitSuccess {
			return fmt.Errorf("settings set %s exited with %d: %s", setting, exitCode, &output)
		}
	}
	return nil
}

func TestCreditWithoutDebitIsNotRepeatedAfterRestore(t *testing.T) {
	for _, hasAccounts := range []bool{false, true} {
		t.Run(fmt.Sprint("accounts=", hasAccounts), func(t *testing.T) {
			s := startSplitBackup(t, hasAccounts)
			// The caller's clock is ahead, so the time of the restore does not cover the request ID.
			sentAt := time.Now().Add(9 * time.Minute)
			transfers := []client.TransferRequest{
				{From: s.payer, To: s.payee, Amount: 1, MinBalance: -100, IdempotencyKey: "order", FirstSentAt: sentAt},
				{From: s.payer, To: s.payee, Amount: 10, MinBalance: -100, RequestID: client.RequestID(command.BuildRequestID(sentAt.UnixMilli(), 1, 1))},
			}
			restored := s.restoreAround(t, func() error {
				for _, transfer := range transfers {
					if _, err := s.store.Transfer(t.Context(), transfer); err != nil {
						return err
					}
				}
				return nil
			})
			for _, transfer := range transfers {
				if _, err := restored.Transfer(t.Context(), transfer); !errors.Is(err, client.ErrFailedPrecondition) {
					t.Errorf("the resend of the amount %d returned the error %v, expected ErrFailedPrecondition", transfer.Amount, err)
				}
			}
			s.requirePayeeBalance(t, "11")
		})
	}
}

func TestCreditedCaptureIsNotRepeatedAfterRestore(t *testing.T) {
	for name, test := range map[string]struct {
		hasAccounts, isHistoryOff bool
		legCount                  int
		// keepsOtherHold is whether a hold on the same link, which nobody has captured, still can be.
		keepsOtherHold bool
		// restartsHistory turns history off and on after the capture, which deletes the record of its credit.
		restartsHistory bool
	}{
		"plain keys":                      {false, false, 1, true, false},
		"plain keys without history":      {false, true, 1, false, false},
		"accounts with two legs":          {true, false, 2, true, false},
		"accounts without history":        {true, true, 1, false, false},
		"history starts after the credit": {false, false, 1, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSplitBackup(t, test.hasAccounts)
			if test.isHistoryOff {
				runCommand(t, exitSuccess, "settings", "set", "history_retention=off", "--confirm")
			}
			sentAt := time.Now()
			legs := slices.Repeat([]client.Leg{{From: s.payer, To: s.payee, Amount: 30 / int64(test.legCount)}}, test.legCount)
			for _, key := range []string{"captured", "other"} {
				_, err := s.store.Hold(t.Context(), client.TransferRequest{Legs: legs, MinBalance: -100, HoldTimeout: time.Hour, IdempotencyKey: key, FirstSentAt: sentAt})
				failOnError(t, err)
			}
			capture := client.CaptureRequest{From: s.payer, IdempotencyKey: "captured", FirstSentAt: sentAt, CaptureAll: true}
			restored := s.restoreAround(t, func() error {
				if _, err := s.store.Capture(t.Context(), capture); err != nil || !test.restartsHistory {
					return err
				}
				return restartHistory(t.Context())
			})
			s.requireListedHolds(t, restored)
			expectedBalance := "30"
			if test.keepsOtherHold {
				_, err := restored.Capture(t.Context(), client.CaptureRequest{From: s.payer, IdempotencyKey: "other", FirstSentAt: sentAt, CaptureAll: true})
				failOnError(t, err)
				expectedBalance = "60"
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // the client retries the refusal
			defer cancel()
			if _, err := restored.Capture(ctx, capture); err == nil {
				t.Error("the resend of the Capture applied, expected a refusal")
			}
			_, err := restored.Void(t.Context(), client.VoidRequest{From: s.payer, IdempotencyKey: "captured", FirstSentAt: sentAt})
			failOnError(t, err)
			s.requirePayeeBalance(t, expectedBalance)
		})
	}
}
