package shard

// A full tail refuses new data. The entries that free space or settle earlier writes add records too, so they may only use
// a reserve beyond that limit. Once that is used, they wait for the next archive file as well.

import (
	"fmt"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/quorum"
)

// tailReserveFactor times Env.MaxTailBytes bounds a tail with its reserve.
const tailReserveFactor = 2

func (s *Shard) getTailReserveBytes() int64 { return tailReserveFactor * s.env.MaxTailBytes }

// hasTailReserve reports that the leader may log a step of a payment of key.
func (s *Shard) hasTailReserve(key []byte) bool {
	return s.hasOutcomeReserve() && s.hasHistoryReserve(key)
}

func (s *Shard) hasOutcomeReserve() bool {
	return s.machine.getOutcomes().GetTailBytes() <= s.getTailReserveBytes()
}

// hasHistoryReserve assumes that each unapplied entry adds a record with the value of key. A step that leaves
// a key unchanged copies its value, so its entry can be a thousand times smaller than its record.
func (s *Shard) hasHistoryReserve(key []byte) bool {
	store := s.machine.getStore()
	freeBytes := s.getTailReserveBytes() - store.GetHistory().GetTailBytes()
	unappliedCount := int64(s.replica.GetLog().GetLastIndex() - s.GetAppliedIndex())
	if !store.GetHistory().IsEnabled() || unappliedCount*int64(history.MaxRecordBytes) <= freeBytes {
		return true
	}
	var current command.Result
	store.GetKeys().ReadKey(command.HashKey(key), key, &current)
	_, isBalance := command.ParseBalance(current.Value)
	return freeBytes >= 0 && (isBalance || unappliedCount*int64(len(current.Value)) <= freeBytes)
}

// exceedsTailReserve reports that body, which needsRoom admits, would add a record to a tail that has used its reserve.
func (s *Shard) exceedsTailReserve(body []byte) bool {
	kind := command.PeekKind(body)
	usesReserve := kind.NamesEarlierWrite() || kind == command.Delete || kind == command.UpdateAccount || kind == command.Finish || kind == command.ResetLinks
	if !usesReserve || s.GetShard() == quorum.SystemShard {
		return false
	}
	write := s.decodeWrite(body)
	if s.hasTailReserve(write.Key) {
		return false
	}
	store := s.machine.getStore()
	switch kind {
	case command.Delete, command.UpdateAccount:
		isFull := write.HasIdempotencyKey() && !s.hasOutcomeReserve() || kind == command.Delete && !s.hasHistoryReserve(nil)
		return isFull && !store.GetOutcomes().HasRecord(&write, command.PeekCheck(body))
	case command.Finish:
		return !s.hasHistoryReserve(write.Key)
	case command.ResetLinks:
		reset, _ := command.DecodeLinkReset(write.Value) // Submit takes only validated commands
		return len(reset.WriteOffs) > 0
	case command.Capture, command.Void:
		if _, ok := store.GetPayments().FindHoldDeadline(&write); ok {
			return true
		}
	}
	return !s.hasOutcomeReserve() && store.WouldCancel(&write, command.PeekCheck(body))
}

func (s *Shard) buildReserveRefusal() command.Result {
	const format = "the outcomes or history of shard %d that wait for an archive file have reached %d KiB, so it also refuses deletes and the closing of holds"
	message := fmt.Sprintf(format, s.GetShard(), s.getTailReserveBytes()>>10)
	return command.Result{Status: command.StatusExhausted, Refusal: command.RefusalResourceLimit, Message: message}
}
