package shard

// A shard's part in a consistent snapshot; command/snapshot.go has the protocol. Nothing here is
// needed for safety: the pause makes an attempt likely to succeed, and the rest bounds memory.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
)

// writePause is the leader's deferral of writes from a Prepare to its Savepoint. It ends by itself, so
// neither a slow shard nor a dead caller prolongs it.
type writePause struct {
	leaseID             uint64
	startedAt, deadline time.Duration
}

func (s *Shard) isPaused() bool { return s.env.Now < s.pause.deadline }

// canProposeChange reports whether the leader may now log an entry that would invalidate a snapshot,
// or whose rules depend on the protocol version.
func (s *Shard) canProposeChange() bool {
	return s.replica.CanPropose() && !s.isPaused() && s.isVersionSettled() && s.canDateChange()
}

// beginSnapshotStep returns the entry to propose for a validated Snapshot command.
func (s *Shard) beginSnapshotStep(body []byte) []byte {
	var proposed command.Command
	_ = proposed.Decode(body)
	request, _ := command.DecodeSnapshotRequest(proposed.Value)
	s.updatePause(request)
	request.Keepers = command.Keepers{s.env.Self, s.selectSecondKeeper()}
	proposed = request.BuildCommand()
	return proposed.AppendTo(nil)
}

func (s *Shard) selectSecondKeeper() quorum.NodeID {
	if successor := s.replica.GetSuccessor(); successor != 0 {
		return successor
	}
	for _, member := range s.ListMembers() {
		if member != s.env.Self && s.IsReady(member) && !s.env.Node.GetHealth(member).Down {
			return member
		}
	}
	return 0
}

func (s *Shard) updatePause(request command.SnapshotRequest) {
	switch p, now := &s.pause, s.env.Now; {
	case request.Step != command.SnapshotPrepare && request.LeaseID == p.leaseID:
		p.deadline = min(p.deadline, now)
	case request.Step == command.SnapshotPrepare && request.LeaseID != p.leaseID && request.Pause > 0 &&
		now >= p.deadline+command.SnapshotPauseSpacing*(p.deadline-p.startedAt):
		*p = writePause{request.LeaseID, now, now + request.Pause}
	}
}

// expireSavepoints follows every run of applied entries; without entries a savepoint costs no more memory.
// During a replay at the start, Self is still 0, so a restart ends a node's part in a snapshot.
func (s *Shard) expireSavepoints() {
	if store := s.machine.getStore(); store.HasLeases() {
		store.ExpireSavepoints(s.env.Self, s.env.Now)
	}
}

// OpenSavepoint is kv.Store.OpenSavepoint.
func (s *Shard) OpenSavepoint(number uint64) (index uint64, view *kv.View) {
	return s.machine.getStore().OpenSavepoint(number)
}

// ReleaseSavepoints frees the memory of all savepoints. The snapshots that need them fail.
func (s *Shard) ReleaseSavepoints() { s.machine.getStore().ReleaseSavepoints() }
