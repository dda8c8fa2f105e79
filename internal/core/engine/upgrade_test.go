package engine_test

import (
	"bytes"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestReplicaHaltsAtCommandThatItCannotDecode(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const unknownKind, oldNode = 0x7f, 3
	expectedIndex := c.getStatus(oldNode).AppliedIndex
	// To one node the write looks like a command of a later release.
	write := c.BuildPut("new")
	write.Flags = command.FlagSmallOutcome // as the leader logs it
	known := write.AppendTo(nil)
	unknown := append([]byte{unknownKind}, known[1:]...)
	c.intercept = func(sent frame) bool {
		if start := bytes.Index(sent.data, known); sent.to == oldNode && start >= 0 {
			copy(sent.data[start:], unknown)
		}
		return false
	}
	c.ExpectStatus(c.Submit(1, write), command.StatusOK)
	c.Put(1, "newer")
	for range 2 {
		c.Advance(settleDelay)
		if result := c.WaitForResult(c.Submit(oldNode, scripted.BuildGet())); result.Status == command.StatusOK {
			t.Fatalf("the replica answered %q from a state that lacks a command", result.Value)
		}
		if status := c.getStatus(oldNode); !strings.Contains(status.HaltReason, "cannot decode") || status.AppliedIndex > expectedIndex {
			t.Fatalf("the replica has applied index %d and halt reason %q, expected a halt after index %d", status.AppliedIndex, status.HaltReason, expectedIndex)
		}
		c.expectValue("newer", 1, 2, 4, 5)
		// The entry is in its log, so a restart must not get past it.
		c.start(oldNode)
	}
}
