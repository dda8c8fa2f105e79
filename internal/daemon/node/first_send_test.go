package node

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
)

func TestFiniteRetentionRequiresFirstSend(t *testing.T) {
	finite := placement.Settings{APIVersion: placement.LatestAPIVersion}
	unlimited := finite
	unlimited.IdempotencyRetention = placement.UnlimitedRetention
	undated := command.Command{Kind: command.Transfer, Flags: command.FlagIdempotencyKey}
	dated := undated
	dated.FirstSentMs = 1

	refusal := checkFirstSend(&undated, finite)
	if refusal == nil || refusal.Status != command.StatusInvalid || !strings.Contains(refusal.Message, "first_sent_at is required") {
		t.Errorf("an undated write got %+v, expected a refusal that names first_sent_at", refusal)
	}
	for name, test := range map[string]struct {
		request  command.Command
		settings placement.Settings
	}{
		"a dated write":          {dated, finite},
		"a request ID":           {command.Command{Kind: command.Transfer}, finite},
		"a closing":              {command.Command{Kind: command.Void, Flags: command.FlagIdempotencyKey}, finite},
		"an unlimited retention": {undated, unlimited},
		"the old api_version":    {undated, placement.Settings{}},
	} {
		refusal := checkFirstSend(&test.request, test.settings)
		if refusal != nil {
			t.Errorf("%s got %+v, expected no refusal", name, refusal)
		}
	}
}
