package kv

// Capture n of a shard is its state before the first entry that raises its snapshot number to n or more.
// A Credit carries the source's number, and a Settle the highest number in the destinations' answers,
// as in Chandy and Lamport's algorithm. So among the captures n of all shards:
//   - A credit is in the destination's only if its debit is in the source's.
//   - A transfer is settled in the source's only if its credit is in the destination's.
//
// The number is replicated state. The captures are not: they cost memory as the keys change,
// so a replica may release them at any time. No result but a SnapshotAnswer depends on them.

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// maxCaptures and maxCaptureLeases bound what concurrent and abandoned callers can retain.
	maxCaptures      = 8
	maxCaptureLeases = 64
)

type capture struct {
	// It is capture n for each n in (previousNumber, number].
	previousNumber, number uint64
	index                  uint64
	snapshot               *Snapshot
	leaseIDs               []uint64
	// keepers is zero until the first lease. Until then every replica keeps the capture.
	keepers command.Keepers
	// isRenewed lasts until ExpireCaptures sets expiresAt.
	expiresAt time.Duration
	isRenewed bool
}

type captureState struct {
	number uint64
	// changeIndex is as in command.SnapshotAnswer. It is 0 until the first entry since the store was created or read.
	changeIndex uint64
	list        []*capture
}

// GetSnapshotNumber returns the number that the shard's credits must carry.
func (s *Store) GetSnapshotNumber() uint64 { return s.captures.number }

// noteEntry precedes the execution of request, the entry at index.
func (s *Store) noteEntry(index uint64, request *command.Command) {
	if request.Delivery.SnapshotNumber > s.captures.number {
		s.raiseSnapshotNumber(index, request.Delivery.SnapshotNumber)
	}
	if request.Kind.ChangesSnapshot() {
		s.captures.changeIndex = index
	} else if s.captures.changeIndex == 0 {
		s.captures.changeIndex = index - 1
	}
}

func (s *Store) raiseSnapshotNumber(index, number uint64) {
	if len(s.captures.list) < maxCaptures {
		s.captures.list = append(s.captures.list, &capture{previousNumber: s.captures.number, number: number, index: index, snapshot: s.Snapshot(), isRenewed: true})
	}
	s.captures.number = number
}

func (s *Store) findCapture(number uint64) *capture {
	for _, candidate := range s.captures.list {
		if candidate.previousNumber < number && number <= candidate.number {
			return candidate
		}
	}
	return nil
}

func (s *Store) applySnapshotStep(index uint64, encoded []byte, result *command.Result) {
	request, err := command.DecodeSnapshotRequest(encoded)
	if err != nil {
		setError(result, command.StatusInvalid, "the snapshot request is malformed")
		return
	}
	answer := command.SnapshotAnswer{Index: index, ChangeIndex: s.captures.changeIndex}
	switch request.Step {
	case command.SnapshotCapture:
		if request.Number > s.captures.number {
			s.raiseSnapshotNumber(index, min(request.Number, s.captures.number+command.MaxSnapshotNumberStep))
		}
		if leased := s.findCapture(request.Number); leased != nil && leased.addLease(request.LeaseID) {
			leased.keepers = cmp.Or(leased.keepers, request.Keepers)
			answer.CaptureIndex, answer.Keepers = leased.index, leased.keepers
		}
	case command.SnapshotRelease:
		s.releaseCapturesIf(func(leased *capture) bool { return leased.removeLease(request.LeaseID) && len(leased.leaseIDs) == 0 })
	}
	answer.Number = s.captures.number
	s.scratch = answer.AppendTo(s.scratch[:0])
	result.Value = s.scratch
}

func (c *capture) addLease(id uint64) bool {
	if c.removeLease(id); len(c.leaseIDs) == maxCaptureLeases {
		return false
	}
	c.leaseIDs, c.isRenewed = append(c.leaseIDs, id), true
	return true
}

func (c *capture) removeLease(id uint64) (wasFound bool) {
	count := len(c.leaseIDs)
	c.leaseIDs = slices.DeleteFunc(c.leaseIDs, func(other uint64) bool { return other == id })
	return len(c.leaseIDs) < count
}

func (s *Store) releaseCapturesIf(isUnneeded func(*capture) bool) {
	s.captures.list = slices.DeleteFunc(s.captures.list, func(candidate *capture) bool {
		if !isUnneeded(candidate) {
			return false
		}
		candidate.snapshot.Release()
		return true
	})
}

// OpenCapture returns capture number, which the caller releases, and its log index. snapshot is nil if the store lacks it.
func (s *Store) OpenCapture(number uint64) (index uint64, snapshot *Snapshot) {
	found := s.findCapture(number)
	if found == nil {
		return 0, nil
	}
	found.snapshot.extraReferences.Add(1)
	return found.index, found.snapshot
}

// CountCaptures returns the number of retained captures.
func (s *Store) CountCaptures() int { return len(s.captures.list) }

// ExpireCaptures releases the captures that other nodes than self keep, and those whose lease has timed out at the monotonic time now.
func (s *Store) ExpireCaptures(self quorum.NodeID, now time.Duration) {
	s.releaseCapturesIf(func(candidate *capture) bool {
		if candidate.isRenewed {
			candidate.expiresAt, candidate.isRenewed = now+command.SnapshotLeaseTimeout, false
		}
		return candidate.expiresAt <= now || candidate.keepers[0] != 0 && !slices.Contains(candidate.keepers[:], self)
	})
}

// ReleaseCaptures releases all captures.
func (s *Store) ReleaseCaptures() { s.releaseCapturesIf(func(*capture) bool { return true }) }
