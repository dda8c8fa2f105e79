package shard

import (
	"bytes"
	"fmt"

	"bunting.example/wqkv/internal/core/command"
)

// unappliedKeys has the key hash of each entry after the applied index, so that a read waits only for
// the entries that name its key. indexEntries fills it when needed; an entry without a key has hash 0.
type unappliedKeys struct {
	// hashes[start:] belong to the entries from firstIndex on.
	hashes     []uint64
	start      int
	firstIndex uint64
}

func (u *unappliedKeys) list() []uint64 { return u.hashes[u.start:] }

func (u *unappliedKeys) getNextIndex() uint64 { return u.firstIndex + uint64(len(u.list())) }

// removeFirst drops count hashes. It moves the rest once they are the smaller part.
func (u *unappliedKeys) removeFirst(count int) {
	const maxRetainedHashes = 8 << 10
	u.start, u.firstIndex = u.start+count, u.firstIndex+uint64(count)
	if u.start == len(u.hashes) && cap(u.hashes) > maxRetainedHashes {
		u.hashes, u.start = nil, 0
	} else if 2*u.start >= len(u.hashes) {
		u.hashes, u.start = u.hashes[:copy(u.hashes, u.list())], 0
	}
}

func (u *unappliedKeys) truncateAfter(index uint64) {
	if index < u.firstIndex {
		u.hashes, u.start = u.hashes[:0], 0
	} else if index < u.getNextIndex() {
		u.hashes = u.hashes[:u.start+int(index-u.firstIndex)+1]
	}
}

// indexEntries extends s.unapplied through index, and returns the last index that it covers.
// That is lower if the next entry is a command that this release cannot decode.
func (s *Shard) indexEntries(index uint64) uint64 {
	u := &s.unapplied
	if len(u.list()) == 0 {
		u.firstIndex = s.GetAppliedIndex() + 1
	}
	var decoded command.Command
	for next := u.getNextIndex(); next <= index; next++ {
		var keyHash uint64
		if payload, isCommand := s.replica.GetLog().GetCommand(next); isCommand {
			if decoded.Decode(payload) != nil {
				return next - 1
			}
			keyHash = command.HashKey(decoded.Key)
			// An idle shard logs entries too, for its clock, its files and its snapshots. Those have no key.
			if len(decoded.Key) > 0 && decoded.Kind != command.Import {
				s.env.Budget.NoteForegroundWork(s.env.Now)
			}
		}
		u.hashes = append(u.hashes, keyHash)
	}
	return index
}

// countApplicable returns the number of committed entries that can be applied now. At a committed command
// that it cannot decode, it halts the replica: skipping the command would make its state differ from the others'.
func (s *Shard) countApplicable() int {
	appliedIndex, commitIndex := s.GetAppliedIndex(), s.replica.GetLog().GetCommitIndex()
	if appliedIndex == commitIndex || s.IsHalted() || s.IsLoading() {
		return 0
	}
	index := s.indexEntries(commitIndex)
	if index == appliedIndex {
		payload, _ := s.replica.GetLog().GetCommand(index + 1)
		s.Halt(fmt.Sprintf("the committed entry at index %d has a command of %s that this release cannot decode; upgrade the node", index+1, command.PeekKind(payload)))
	}
	return int(index - appliedIndex)
}

// findLastWrite returns the last unapplied index whose entry may name the key, or 0.
func (s *Shard) findLastWrite(keyHash uint64) uint64 {
	lastIndex := s.replica.GetLog().GetLastIndex()
	if lastIndex == s.GetAppliedIndex() {
		return 0
	}
	if s.indexEntries(lastIndex) < lastIndex {
		return lastIndex
	}
	hashes := s.unapplied.list()
	for offset := len(hashes) - 1; offset >= 0; offset-- {
		if hashes[offset] == keyHash {
			return s.unapplied.firstIndex + uint64(offset)
		}
	}
	return 0
}

// findLastWriteInScan returns the last unapplied index whose entry may change the result of an encoded Scan, or 0.
func (s *Shard) findLastWriteInScan(body []byte) uint64 {
	var scan, logged command.Command
	_ = scan.Decode(body) // Submit takes only validated commands
	log := s.replica.GetLog()
	for index := log.GetLastIndex(); index > s.GetAppliedIndex(); index-- {
		payload, isCommand := log.GetCommand(index)
		if isCommand && (logged.Decode(payload) != nil || logged.Kind.ChangesSnapshot() && (len(logged.Key) == 0 || bytes.HasPrefix(logged.Key, scan.Key))) {
			return index
		}
	}
	return 0
}

// hasUnappliedHold reports whether an unapplied entry may open the hold with requestID on the key with keyHash.
func (s *Shard) hasUnappliedHold(keyHash uint64, requestID command.RequestID) bool {
	var logged command.Command
	for index := s.findLastWrite(keyHash); index > s.GetAppliedIndex(); index-- {
		payload, isCommand := s.replica.GetLog().GetCommand(index)
		if !isCommand || command.PeekKind(payload) != command.Transfer {
			continue
		}
		if logged.Decode(payload) != nil || logged.RequestID == requestID && logged.Transfer.HoldTimeoutMs > 0 {
			return true
		}
	}
	return false
}
