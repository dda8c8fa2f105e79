package shard

// A full tail refuses new data. The entries that free space or settle earlier writes add records too, so they may only use
// a reserve beyond that limit. Once that is used, they wait for the next archive file as well.
// The reserves of many shards exceed the memory, so the shards of limited nodes also share one: Env.MaxNodeTailBytes.

import (
	"fmt"
	"math"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/quorum"
)

// tailReserveFactor times Env.MaxTailBytes bounds a tail with its reserve.
const tailReserveFactor = 2

// minFreedValueBytes is the size from which a value clearly exceeds the records that its Delete adds.
const minFreedValueBytes = 256

func (s *Shard) getTailReserveBytes() int64 { return tailReserveFactor * s.env.MaxTailBytes }

// getNodeReserveBytes returns the unused part of Env.MaxNodeTailBytes, which is negative beyond it. A shard with
// capacity has no such bound: its tails become files, or else they fill the memory until it has no capacity.
func (s *Shard) getNodeReserveBytes() int64 {
	if s.HasCapacity() {
		return math.MaxInt64
	}
	return s.env.MaxNodeTailBytes - s.env.Files.GetUnarchivedBytes()
}

// isOnlyPriorityReserveLeft reports that half of Env.MaxNodeTailBytes is used. The rest is for payments, and for Deletes that free space.
func (s *Shard) isOnlyPriorityReserveLeft() bool {
	return s.getNodeReserveBytes() < s.env.MaxNodeTailBytes/2
}

func (s *Shard) hasReservePriority(write *command.Command) bool {
	if write.Kind != command.Delete {
		return write.Kind != command.UpdateAccount
	}
	var current command.Result
	s.machine.getStore().GetKeys().ReadKey(command.HashKey(write.Key), write.Key, &current)
	return len(current.Value) >= minFreedValueBytes
}

// hasTailReserve reports that the leader may log a step of a payment of key.
func (s *Shard) hasTailReserve(key []byte) bool {
	return s.hasOutcomeReserve() && s.hasHistoryReserve(key)
}

func (s *Shard) hasOutcomeReserve() bool {
	return s.machine.getOutcomes().GetTailBytes() <= s.getTailReserveBytes() && s.getNodeReserveBytes() >= 0
}

// hasHistoryReserve assumes that each unapplied entry adds a record with the value of key. A step that leaves
// a key unchanged copies its value, so its entry can be a thousand times smaller than its record.
func (s *Shard) hasHistoryReserve(key []byte) bool {
	store := s.machine.getStore()
	freeBytes := min(s.getTailReserveBytes()-store.GetHistory().GetTailBytes(), s.getNodeReserveBytes())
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
	lacksPriority := s.isOnlyPriorityReserveLeft() && !s.hasReservePriority(&write)
	if !lacksPriority && s.hasTailReserve(write.Key) {
		return false
	}
	store := s.machine.getStore()
	switch kind {
	case command.Delete, command.UpdateAccount:
		isOutcomeTailFull := lacksPriority || !s.hasOutcomeReserve()
		isHistoryTailFull := lacksPriority && store.GetHistory().IsEnabled() || !s.hasHistoryReserve(nil)
		isFull := write.HasIdempotencyKey() && isOutcomeTailFull || kind == command.Delete && isHistoryTailFull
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
	if s.isOnlyPriorityReserveLeft() {
		const nodeFormat = "%s, and the leader of shard %d has %d KiB of outcomes and history that wait for archive files, so it also refuses deletes of small values, and from %d KiB all deletes and the closing of holds"
		message = fmt.Sprintf(nodeFormat, s.env.Host.DescribeResourceLimit(), s.GetShard(), s.env.Files.GetUnarchivedBytes()>>10, s.env.MaxNodeTailBytes>>10)
	}
	return command.Result{Status: command.StatusExhausted, Refusal: command.RefusalResourceLimit, Message: message}
}
