package planner

import "bunting.example/wqkv/internal/core/quorum"

// FileCopies knows which members have a shard's archive files. A change of the table copies only the log.
type FileCopies interface {
	// HasQuorumOfCopies reports whether a write quorum of table has every file.
	HasQuorumOfCopies(table quorum.Table) bool
}

// ArchiveRooms knows the size of the further archive files that each peer can take.
type ArchiveRooms interface {
	GetArchiveRoom(node quorum.NodeID) (roomBytes uint64, isKnown bool)
}

// archiveOverheadPercent covers the reserves of a node's disk, which grow with its archive.
const archiveOverheadPercent = 105

// AddArchiveOverhead returns the room that a joiner needs for files of archiveBytes.
func AddArchiveOverhead(archiveBytes int64) int64 { return archiveOverheadPercent * archiveBytes / 100 }

// awaitsArchiveRoom reports that node has yet to say whether the shard's files fit. A new peer counts as healthy before its first frame.
func (s *shardPlan) awaitsArchiveRoom(node quorum.NodeID) bool {
	if s.view.ArchiveBytes == 0 {
		return false
	}
	_, isKnown := s.view.Rooms.GetArchiveRoom(node)
	return !isKnown
}

// hasArchiveRoom reports that node can fetch the shard's files, and those of the other joins that this node leads.
// Without that room it would vote, and never be a copy of the archive. A node whose room is unknown has not failed.
func (s *shardPlan) hasArchiveRoom(node quorum.NodeID) bool {
	if s.view.ArchiveBytes == 0 {
		return true
	}
	roomBytes, isKnown := s.view.Rooms.GetArchiveRoom(node)
	_, joinBytes := s.budget.sumJoinBytes(node)
	return !isKnown || uint64(AddArchiveOverhead(s.view.ArchiveBytes+joinBytes)) <= roomBytes
}

// mustAwaitFiles reports that table removes a responsive member before a write quorum of the rest has the files.
// The member's votes move meanwhile. A joiner that has not caught up may always leave, so that a failed join ends.
func (s *shardPlan) mustAwaitFiles(table quorum.Table) bool {
	leaver := s.pickMember(func(m *member) bool {
		return table.FindMember(m.id) < 0 && m.class != classDown && !isCatchingUp(m)
	})
	if leaver == nil || s.view.Files == nil || s.view.Files.HasQuorumOfCopies(table) {
		return false
	}
	s.scheduleRetry()
	s.budget.releaseJoinSlot(s.view.ID) // the state is copied, and the files have their own limit
	if s.view.TableAge >= slowMoveDelay {
		s.noteBlockedMove(leaver, "leaves once the other members have copied the archive's files: 'wqkv status' shows their progress")
	}
	return true
}
