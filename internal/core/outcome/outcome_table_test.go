package outcome

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/secret"
	"bunting.example/wqkv/internal/core/stateformat"
)

func TestCountersOfOutcomeTableMatchARecount(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	state := NewState(new(secret.Ranges))
	for step := range int64(300) {
		nowMs := 100 * step
		for range random.IntN(200) {
			digest := Digest{Identity: Identity{Hash: random.Uint64()}, RequestMs: nowMs + random.Int64N(3*bucketWidthMs)}
			state.RecordOutcome(&digest, First{Version: random.Uint64()}, nil)
		}
		switch random.IntN(10) {
		case 0:
			state.ExpireOutcomes(nowMs, random.IntN(2) == 0)
		case 1:
			state = reloadBuckets(t, state)
		}
		var bucketBytes, outcomeCount int64
		for _, owner := range state.requests.buckets {
			for _, current := range owner.segments {
				bucketBytes += current.getMemoryBytes()
				for range iterateOutcomes(current.data) {
					outcomeCount++
				}
			}
		}
		if state.requests.outcomeCount != outcomeCount || state.requests.bucketBytes != bucketBytes {
			t.Fatalf("step %d: the counters have %d outcomes in %d bytes, expected %d in %d",
				step, state.requests.outcomeCount, state.requests.bucketBytes, outcomeCount, bucketBytes)
		}
	}
}

func reloadBuckets(t *testing.T, state *State) *State {
	var stream bytes.Buffer
	view := state.OpenView(0)
	writer := stateformat.NewBlockWriter(&stream)
	view.WriteBuckets(writer)
	reloaded := NewState(state.secrets)
	err := errors.Join(writer.Finish(), reloaded.ReadBuckets(stateformat.NewBlockReader(&stream), int64(view.CountBuckets()), view.GetHorizonMs()))
	if err != nil {
		t.Fatal(err)
	}
	return reloaded
}
