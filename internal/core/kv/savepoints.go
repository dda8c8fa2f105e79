package kv

// Savepoint n of a shard is its state before the first entry that raises its snapshot number to n or more.
// A Credit carries the source's number, and a Settle the highest number in the destinations' answers,
// as in Chandy and Lamport's algorithm. So among the savepoints n of all shards:
//   - A credit is in the destination's only if its debit is in the source's.
//   - A transfer is settled in the source's only if its credit is in the destination's.
//
// The number is replicated state. The savepoints are not: they cost memory as the keys change,
// so a replica may release them at any time. No result but a SnapshotAnswer depends on them.

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// maxSavepoints and maxSavepointLeases bound what concurrent and abandoned callers can retain.
	maxSavepoints      = 8
	maxSavepointLeases = 64
)

// leaseTimer times a lease that log entries renew. Apply reads no clock, so isRenewed lasts until applyRenewal.
type leaseTimer struct {
	expiresAt time.Duration
	isRenewed bool
}

func (t *leaseTimer) applyRenewal(now time.Duration) {
	if t.isRenewed {
		*t = leaseTimer{expiresAt: now + command.SnapshotLeaseTimeout}
	}
}

func (t *leaseTimer) isExpired(now time.Duration) bool { return !t.isRenewed && t.expiresAt <= now }

type savepoint struct {
	// It is savepoint n for each n in (previousNumber, number].
	previousNumber, number uint64
	index                  uint64
	view                   *View
	leaseIDs               []uint64
	// keepers is zero until the first lease. Until then every replica keeps the savepoint.
	keepers command.Keepers
	leaseTimer
	// firstLease is never renewed. While it lasts, the savepoint keeps its archive files for a backup that has yet to lease it.
	firstLease leaseTimer
	// backupLeaseIDs are not in leaseIDs, so that exports cannot use them up.
	backupLeaseIDs []uint64
}

type savepointState struct {
	number uint64
	// changeIndex is as in command.SnapshotAnswer. It is 0 until the first entry since the store was created or read.
	changeIndex uint64
	list        []*savepoint
	pins        []archivePin
	// evictionBudget is nonzero from a backup's Prepare to its next step. Any entry between them may create its savepoint, and then needs room.
	evictionBudget  int
	preparedLeaseID uint64
}

// GetSnapshotNumber returns the number that the shard's credits must carry.
func (s *Store) GetSnapshotNumber() uint64 { return s.savepoints.number }

// noteEntry precedes the execution of request, the entry at index.
func (s *Store) noteEntry(index uint64, request *command.Command) {
	number := request.GetSnapshotNumber()
	if number > s.savepoints.number {
		s.raiseSnapshotNumber(index, number)
	}
	if request.Kind.ChangesSnapshot() {
		s.savepoints.changeIndex = index
	} else if s.savepoints.changeIndex == 0 {
		s.savepoints.changeIndex = index - 1
	}
}

func (s *Store) raiseSnapshotNumber(index, number uint64) {
	if len(s.savepoints.list) == maxSavepoints && s.savepoints.evictionBudget > 0 {
		s.savepoints.evictionBudget--
		if oldest := slices.IndexFunc(s.savepoints.list, func(c *savepoint) bool { return len(c.backupLeaseIDs) == 0 }); oldest >= 0 {
			evicted := s.savepoints.list[oldest]
			s.releaseSavepointsIf(func(candidate *savepoint) bool { return candidate == evicted })
		}
	}
	if len(s.savepoints.list) < maxSavepoints {
		created := &savepoint{previousNumber: s.savepoints.number, number: number, index: index, view: s.OpenView()}
		created.isRenewed = true
		created.firstLease.isRenewed = true
		s.savepoints.list = append(s.savepoints.list, created)
	}
	s.savepoints.number = number
}

func (s *Store) findSavepoint(number uint64) *savepoint {
	for _, candidate := range s.savepoints.list {
		if candidate.previousNumber < number && number <= candidate.number {
			return candidate
		}
	}
	return nil
}

func (s *Store) applySnapshotStep(index uint64, encoded []byte, result *command.Result) {
	request, err := command.DecodeSnapshotRequest(encoded)
	if err != nil {
		result.SetError(command.StatusInvalid, "the snapshot request is malformed")
		return
	}
	answer := command.SnapshotAnswer{Index: index, ChangeIndex: s.savepoints.changeIndex}
	switch request.Step {
	case command.SnapshotSavepoint:
		if request.Number > s.savepoints.number {
			s.raiseSnapshotNumber(index, min(request.Number, s.savepoints.number+command.MaxSnapshotNumberStep))
		}
		leased := s.findSavepoint(request.Number)
		if request.IsBackup && !s.savepoints.renewPin(request.LeaseID) && leased != nil {
			s.savepoints.addPin(request.LeaseID, leased.view.GetCatalogs())
		}
		if leased != nil && leased.addLease(request) {
			leased.keepers = cmp.Or(leased.keepers, request.Keepers)
			answer.SavepointIndex, answer.Keepers = leased.index, leased.keepers
		}
	case command.SnapshotRelease, command.SnapshotKeepFiles:
		if request.IsBackup && request.Step == command.SnapshotRelease {
			s.savepoints.removePin(request.LeaseID)
		} else if request.IsBackup {
			s.savepoints.renewPin(request.LeaseID)
		}
		s.releaseSavepointsIf(func(leased *savepoint) bool {
			return leased.removeLease(request) && len(leased.leaseIDs)+len(leased.backupLeaseIDs) == 0
		})
	}
	if request.IsBackup && request.Step == command.SnapshotPrepare {
		// One less than the limit, so that the first new savepoint is never evicted.
		s.savepoints.evictionBudget, s.savepoints.preparedLeaseID = maxSavepoints-1, request.LeaseID
	} else if request.IsBackup && request.LeaseID == s.savepoints.preparedLeaseID {
		s.savepoints.evictionBudget = 0
	}
	answer.Number = s.savepoints.number
	s.scratch = answer.AppendTo(s.scratch[:0])
	result.Value = s.scratch
}

func (c *savepoint) selectLeases(request command.SnapshotRequest) *[]uint64 {
	if request.IsBackup {
		return &c.backupLeaseIDs
	}
	return &c.leaseIDs
}

func (c *savepoint) addLease(request command.SnapshotRequest) bool {
	ids := c.selectLeases(request)
	if c.removeLease(request); len(*ids) == maxSavepointLeases {
		return false
	}
	*ids, c.isRenewed = append(*ids, request.LeaseID), true
	return true
}

func (c *savepoint) removeLease(request command.SnapshotRequest) (wasFound bool) {
	ids := c.selectLeases(request)
	count := len(*ids)
	*ids = slices.DeleteFunc(*ids, func(other uint64) bool { return other == request.LeaseID })
	return len(*ids) < count
}

func (s *Store) releaseSavepointsIf(isUnneeded func(*savepoint) bool) {
	s.savepoints.list = slices.DeleteFunc(s.savepoints.list, func(candidate *savepoint) bool {
		if !isUnneeded(candidate) {
			return false
		}
		candidate.view.Release()
		return true
	})
}

// OpenSavepoint returns savepoint number, which the caller releases, and its log index. view is nil if the store lacks it.
func (s *Store) OpenSavepoint(number uint64) (index uint64, view *View) {
	found := s.findSavepoint(number)
	if found == nil {
		return 0, nil
	}
	found.view.extraReferences.Add(1)
	return found.index, found.view
}

// CountSavepoints returns the number of retained savepoints.
func (s *Store) CountSavepoints() int { return len(s.savepoints.list) }

// ExpireSavepoints releases the savepoints that other nodes than self keep, and those whose lease has timed out at the monotonic time now.
func (s *Store) ExpireSavepoints(self quorum.NodeID, now time.Duration) {
	s.savepoints.expirePins(now)
	s.releaseSavepointsIf(func(candidate *savepoint) bool {
		candidate.applyRenewal(now)
		candidate.firstLease.applyRenewal(now)
		return candidate.isExpired(now) || candidate.keepers[0] != 0 && !slices.Contains(candidate.keepers[:], self)
	})
}

// HasLeases reports whether ExpireSavepoints has anything to time.
func (s *Store) HasLeases() bool { return len(s.savepoints.list)+len(s.savepoints.pins) > 0 }

// ReleaseSavepoints releases all savepoints, and the pins of their archive files.
func (s *Store) ReleaseSavepoints() {
	s.savepoints.pins = nil
	s.releaseSavepointsIf(func(*savepoint) bool { return true })
}
