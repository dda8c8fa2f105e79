package outcome_test

import (
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func encodeAddAt(unixMs int64) []byte {
	add := command.Command{
		Kind: command.Add, Key: []byte("k"), RequestID: command.BuildRequestID(unixMs, 0, 1),
		Add: command.AddArguments{Create: true, Delta: 1, MaxBalance: command.NoMaxBalance},
	}
	return add.AppendTo(nil)
}

// addAndExpire applies an Add with the timestamp unixMs, and drops its outcome.
func addAndExpire(s *kv.Store, unixMs int64) {
	expire := command.ExpireArguments{HorizonMs: unixMs + outcome.BucketWidthMs, KeepsGaps: true}.BuildCommand()
	for _, encoded := range [][]byte{encodeAddAt(unixMs), expire.AppendTo(nil)} {
		s.Apply(1, encoded, command.HashEncodedKey(encoded), new(command.Result))
	}
}

func TestExpiredTimestampsStayExpired(t *testing.T) {
	random, s, nowMs := rand.New(rand.NewPCG(1, 1)), kv.NewStore(), int64(kvtest.GapTestStartMs)
	var expired [][]byte
	for range 1000 {
		stepMs := int64(1) << random.IntN(28)
		nowMs += random.Int64N(3*stepMs) - stepMs
		addAndExpire(s, nowMs)
		expired = append(expired, encodeAddAt(nowMs))
		if unsent := encodeAddAt(nowMs - random.Int64N(stepMs)); s.GetOutcomes().IsExpired(unsent) {
			expired = append(expired, unsent)
		}
		for _, write := range expired {
			if !s.GetOutcomes().IsExpired(write) {
				t.Fatalf("the timestamp %d is accepted after the expiry at %d", command.PeekRequestID(write).UnixMilli(), nowMs)
			}
		}
	}
	if len(s.GetOutcomes().GetHorizonGaps()) != outcome.MaxHorizonGaps {
		t.Fatalf("the store has %d gaps, expected %d", len(s.GetOutcomes().GetHorizonGaps()), outcome.MaxHorizonGaps)
	}
}

func TestGapOfJumpOutlastsGapsOfIdleTimesButNoFence(t *testing.T) {
	s, nowMs := kv.NewStore(), int64(kvtest.GapTestStartMs)
	for range 3 * outcome.MaxHorizonGaps {
		nowMs += 48 * kvtest.GapTestHourMs
		addAndExpire(s, nowMs)
	}
	for range 3 * outcome.MaxHorizonGaps {
		nowMs += 2 * outcome.MinHorizonGapMs
		addAndExpire(s, nowMs+8*kvtest.GapTestHourMs)
	}
	if s.GetOutcomes().IsExpired(encodeAddAt(nowMs)) {
		t.Fatalf("the true time %d is expired; the gaps are %v", nowMs, s.GetOutcomes().GetHorizonGaps())
	}
	fence := command.FenceArguments{HorizonMs: nowMs + 1}.BuildCommand()
	if s.Apply(1, fence.AppendTo(nil), 0, new(command.Result)); !s.GetOutcomes().IsExpired(encodeAddAt(nowMs)) {
		t.Fatal("a timestamp below a fence is accepted")
	}
}
