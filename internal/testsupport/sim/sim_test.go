package sim

import (
	"bytes"
	"runtime/debug"
	"slices"
	"testing"
)

const fixedSeedCount = 1500

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // a simulation's heap is small, and the default of 100 costs a fifth of its time
	m.Run()
}

// TestFixedSeeds stops at the first failure, and otherwise proves that the seeds reached the rare states.
func TestFixedSeeds(t *testing.T) {
	expected := []string{
		"answer: unknown", "answer: unavailable", "answer: expired", "answer: resource_exhausted",
		"router: write reported as never applied", "router: unknown write resent", "router: write relayed", "update from an unapplied value",
		"checkpoints", "log truncations", "state copies installed", "horizon raised", "repeated request in the log",
		"version set in a shard with outcomes", "version set in a shard with holds or transfers",
		"replayed rejection", "canceled request in the log", "resolved as applied", "resolved as rejected", "resolved as canceled", "resolved as expired",
		"transfer across shards", "credit failed", "repeated credit in the log",
		"channel: credit completed", "channel: request in a peer's frame", "channel: request to the node itself",
		"channel: overdue credit passed to the router", "channel: other credit passed to the router",
		"void: hold_captured", "void: destination_not_found",
		"payment canceled", "payment rejected", "payment voided", "payment expired", "payment credited", "payment refunded",
		"append while an apply job is pending", "clock read from an earlier leader",
		"crash during a disk operation", "crash during start", "flush failed", "flush delayed by a full disk",
		"disks wiped", "disks restored from a copy", "disks rolled back without a sign", "disks rolled back under a flush marker",
		"operator trusts the disks", "start with a damaged log or checkpoint", "log tails corrupted",
		"forced tables with R < W", "uncommitted configuration truncated", "replica removed", "maps published",
		"leader elected with lost state", "quorum phase starts with a recovering member",
		"progress with only a read quorum", "progress with only a write quorum",
		"archive: freeze", "archive: add_file", "archive: merged file", "archive: later step of a merge", "archive: merge into a merged run",
		"archive: disk reads of checks", "archive: peer checks", "archive: failed checks", "archive: filter fetched",
		"archive: fetch of a damaged or missing copy", "archive: scrub finds damage", "archive: save refused by a full disk",
		"archive: crash after a step", "archive: listed file deleted", "archive: file expired", "archive: write of a dropped file refused",
		"archive: pinned file superseded", "archive: record of protocol version 4 found", "forgotten idempotency key refused",
	}
	for _, candidate := range slices.Concat(faults, archiveFaults) {
		expected = append(expected, "fault: "+candidate.name)
	}
	requireReachedStates(t, Run, 1, 1, fixedSeedCount, expected...)
}

func TestSeedDeterminesTrace(t *testing.T) {
	seenHashes := map[uint64]bool{}
	for seed := range uint64(12) {
		var first, second bytes.Buffer
		untraced, _ := Run(seed, nil)
		traced, _ := Run(seed, &first)
		_, _ = Run(seed, &second)
		if untraced.TraceHash != traced.TraceHash || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("seed %d gave different traces: hashes %x and %x", seed, untraced.TraceHash, traced.TraceHash)
		}
		if seenHashes[traced.TraceHash] {
			t.Fatalf("seed %d repeats the trace hash %x of another seed", seed, traced.TraceHash)
		}
		seenHashes[traced.TraceHash] = true
	}
}

func BenchmarkRun(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		if _, err := Run(seed, nil); err != nil {
			b.Error(err)
		}
	}
}
