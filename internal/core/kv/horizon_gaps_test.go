package kv

import (
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

const (
	gapTestStartMs = 1_800_000_000_000
	gapTestHourMs  = 3_600_000
)

func encodeAddAt(unixMs int64) []byte {
	add := command.Command{
		Kind: command.Add, Key: []byte("k"), RequestID: command.BuildRequestID(unixMs, 0, 1),
		Add: command.AddArguments{Create: true, Delta: 1, MaxBalance: command.NoMaxBalance},
	}
	return add.AppendTo(nil)
}

// addAndExpire applies an Add with the timestamp unixMs, and drops its outcome.
func addAndExpire(s *Store, unixMs int64) {
	expire := command.ExpireArguments{HorizonMs: unixMs + bucketWidthMs, KeepsGaps: true}.BuildCommand()
	for _, encoded := range [][]byte{encodeAddAt(unixMs), expire.AppendTo(nil)} {
		s.Apply(1, encoded, command.HashEncodedKey(encoded), new(command.Result))
	}
}

func TestExpiredTimestampsStayExpired(t *testing.T) {
	random, s, nowMs := rand.New(rand.NewPCG(1, 1)), NewStore(), int64(gapTestStartMs)
	var expired [][]byte
	for range 1000 {
		stepMs := int64(1) << random.IntN(28)
		nowMs += random.Int64N(3*stepMs) - stepMs
		addAndExpire(s, nowMs)
		expired = append(expired, encodeAddAt(nowMs))
		if unsent := encodeAddAt(nowMs - random.Int64N(stepMs)); s.IsExpired(unsent) {
			expired = append(expired, unsent)
		}
		for _, write := range expired {
			if !s.IsExpired(write) {
				t.Fatalf("the timestamp %d is accepted after the expiry at %d", command.PeekRequestID(write).UnixMilli(), nowMs)
			}
		}
	}
	if len(s.horizonGaps) != maxHorizonGaps {
		t.Fatalf("the store has %d gaps, expected %d", len(s.horizonGaps), maxHorizonGaps)
	}
}

func TestGapOfJumpOutlastsGapsOfIdleTimesButNoFence(t *testing.T) {
	s, nowMs := NewStore(), int64(gapTestStartMs)
	for range 3 * maxHorizonGaps {
		nowMs += 48 * gapTestHourMs
		addAndExpire(s, nowMs)
	}
	for range 3 * maxHorizonGaps {
		nowMs += 2 * minHorizonGapMs
		addAndExpire(s, nowMs+8*gapTestHourMs)
	}
	if s.IsExpired(encodeAddAt(nowMs)) {
		t.Fatalf("the true time %d is expired; the gaps are %v", nowMs, s.horizonGaps)
	}
	fence := command.FenceArguments{HorizonMs: nowMs + 1}.BuildCommand()
	if s.Apply(1, fence.AppendTo(nil), 0, new(command.Result)); !s.IsExpired(encodeAddAt(nowMs)) {
		t.Fatal("a timestamp below a fence is accepted")
	}
}
