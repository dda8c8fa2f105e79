package core

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestSlotAtItsLastGenerationIsRetired(t *testing.T) {
	f, seenIDs := newFixture(t), map[uint64]bool{}
	f.links[0].answer = func(request *command.SessionRequest) *command.Result {
		if seenIDs[request.ID] || request.ID == pingID {
			t.Errorf("request ID %#x is not unique", request.ID)
		}
		seenIDs[request.ID] = true
		return &command.Result{Status: command.StatusNotFound}
	}
	f.expectNotFound()
	f.core.partitions[testShard].slots[0].generation = 1<<31 - 2
	for range 4 {
		f.expectNotFound()
	}
}
