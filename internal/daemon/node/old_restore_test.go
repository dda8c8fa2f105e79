package node

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
)

func TestHorizonOfOldRestoreAllowsForFastCallers(t *testing.T) {
	const nowMs, leadMs = 1_800_000_000_000, 600_000
	for name, test := range map[string]struct {
		senderVersion  protocol.Version
		horizons       outcome.Horizons
		retention      time.Duration
		expectedSentMs int64
	}{
		"lost file":       {protocol.Version5, outcome.Horizons{SentMs: nowMs, RequiresFirstSend: true}, time.Hour, nowMs + leadMs},
		"short retention": {protocol.Version5, outcome.Horizons{SentMs: nowMs - 8000, RequiresFirstSend: true}, 8 * time.Second, nowMs - 6000},
		"nothing lost":    {protocol.Version5, outcome.Horizons{RequiresFirstSend: true}, time.Hour, 0},
		"earlier upgrade": {protocol.Version5, outcome.Horizons{SentMs: nowMs}, time.Hour, nowMs},
		"allowed already": {protocol.Version5, outcome.Horizons{SentMs: nowMs + leadMs, RequiresFirstSend: true}, time.Hour, nowMs + leadMs},
		"new command":     {protocol.Version6, outcome.Horizons{SentMs: nowMs, RequiresFirstSend: true}, time.Hour, nowMs},
	} {
		request := command.RestoreArguments{
			Step: command.RestoreIdentityHorizons, BackupID: 1, Records: test.horizons.AppendTo(nil), HorizonMs: nowMs, RetentionMs: test.retention.Milliseconds(),
		}.BuildCommand()
		isChanged := allowForFastCallers(&request, test.senderVersion)
		horizons, err := outcome.DecodeHorizons(request.GetRestore().Records)
		if err != nil || horizons.SentMs != test.expectedSentMs || isChanged != (horizons.SentMs != test.horizons.SentMs) {
			t.Errorf("%s: SentMs is %d, the change %t and the error %v; expected %d", name, horizons.SentMs, isChanged, err, test.expectedSentMs)
		}
	}
}
