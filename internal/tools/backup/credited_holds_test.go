package backup

import (
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestHistoryMustCoverTimeSinceCopyOfPayer(t *testing.T) {
	const startedAtMs = 5000
	early, late := &wqkvv1.ShardHistory{RetainedSinceMs: startedAtMs}, &wqkvv1.ShardHistory{RetainedSinceMs: startedAtMs + 1}
	for name, test := range map[string]struct {
		payerHistory, payeeHistory *wqkvv1.ShardHistory
		lostFiles                  []string
		expected                   bool
	}{
		"complete":                      {early, early, nil, true},
		"payee without history":         {early, nil, nil, false},
		"payee's history starts late":   {early, late, nil, false},
		"payer's copy precedes history": {nil, early, nil, false},
		"lost file":                     {early, early, []string{"name"}, false},
	} {
		b := &Backup{
			Manifest: &Manifest{StartedAt: time.UnixMilli(startedAtMs), Archive: &ArchiveSummary{LostHistoryFiles: test.lostFiles}},
			shards:   []verifiedShard{{history: test.payerHistory}, {history: test.payeeHistory}},
		}
		if actual := b.hasHistorySinceCopy(1, 2); actual != test.expected {
			t.Errorf("%s: hasHistorySinceCopy returned %v, expected %v", name, actual, test.expected)
		}
	}
}
