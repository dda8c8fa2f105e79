package server

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestOldCommandIsRefusedOnlyAShardThatItWouldCopyWrongly(t *testing.T) {
	const isBackup, isExport = true, false
	for name, buildCluster := range map[string]func(kvtest.Reporter, int, map[string]int64) *kvtest.Cluster{
		"version 4": kvtest.NewLegacyCluster, "version 5": kvtest.NewCluster,
	} {
		c := buildCluster(t, 2, nil)
		from, to := c.FindKeyInShard(1), c.FindKeyInShard(2)
		c.PutValue(from, "100")
		c.PutValue(to, "0")
		// expectCause also expects that this release's command passes.
		expectCause := func(isComplete bool, prefix, cause string) {
			t.Helper()
			view := c.Shards[0].OpenView()
			defer view.Release()
			err := checkCallerFormat(view, &wqkvv1.ReadShardRequest{Prefix: prefix}, isComplete)
			if cause == "" || name == "version 4" {
				requireNoError(t, err)
			} else if connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), cause) {
				t.Errorf("the error is %v, expected permission_denied with %q", err, cause)
			}
			requireNoError(t, checkCallerFormat(view, &wqkvv1.ReadShardRequest{Prefix: prefix, FormatVersion: 5}, isComplete))
			// A command that has not seen the raise must repeat a backup, and exports the held money.
			staleErr := checkCallerFormat(view, &wqkvv1.ReadShardRequest{Prefix: prefix, FormatVersion: 4}, isComplete)
			if (connect.CodeOf(staleErr) == connect.CodeUnavailable) != (isComplete && err != nil) {
				t.Errorf("a request of format version 4 has the error %v, where that of the old command is %v", staleErr, err)
			}
		}
		c.Execute(kvtest.WithKey("transfer", kvtest.BuildTransfer(from, to, 1, 0)))
		expectCause(isExport, "", "in transit")
		expectCause(isExport, to, "")
		c.DeliverTransfers()
		expectCause(isExport, "", "")
		undated := kvtest.WithKey("undated", kvtest.BuildTransfer(from, to, 1, 1000))
		c.Execute(undated)
		expectCause(isExport, from, "held")
		expectCause(isBackup, "", "")
		if name == "version 4" {
			continue
		}
		dated := kvtest.WithKey("dated", kvtest.BuildTransfer(from, to, 1, 1000))
		dated.FirstSentMs = 1000
		c.Execute(dated)
		expectCause(isBackup, "", "first_sent_at")
		for _, hold := range []command.Command{undated, dated} {
			c.Execute(kvtest.DeriveCommand(command.Void, hold, 0))
		}
		expectCause(isBackup, "", "")
		c.Shards[0].ArchiveTail(2000)
		expectCause(isBackup, "", "archive files")
		expectCause(isExport, "", "")
	}
}

func TestOldCommandGetsNoMarkInRequestOutcomeOfHold(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"payer": 100})
	hold := kvtest.BuildTransfer("payer", "payee", 1, 1000)
	hold.RequestID = command.BuildRequestID(1<<45, 0, 1)
	c.ExpectOutcome(hold, "applied")
	view := c.Shards[0].OpenView()
	defer view.Release()
	for formatVersion, isMarkExpected := range map[uint32]bool{0: false, 5: true} {
		restored := kvtest.NewShard()
		restored.Execute(command.RestoreArguments{Step: command.RestoreBegin, BackupID: 1}.BuildCommand())
		writer := newPartWriter(1, view, func(part *wqkvv1.ShardPart) error {
			restored.Execute(command.RestoreArguments{Step: command.RestoreRequestIDs, BackupID: 1, Records: part.RequestOutcomes}.BuildCommand())
			return nil
		})
		requireNoError(t, writer.writeView(&wqkvv1.ReadShardRequest{FormatVersion: formatVersion, ReadsSecrets: true, RequestOutcomesFromMs: 1 << 45}, true))
		digest := c.Shards[0].GetOutcomes().DigestRequest(&hold, command.HashKey(hold.Key))
		expected, _, _ := c.Shards[0].GetOutcomes().FindFirstOutcome(&digest)
		expected.IsHold = isMarkExpected
		if actual, _, _ := restored.GetOutcomes().FindFirstOutcome(&digest); actual != expected || actual == (outcome.First{}) {
			t.Errorf("format version %d has the outcome %+v, expected %+v", formatVersion, actual, expected)
		}
	}
}
