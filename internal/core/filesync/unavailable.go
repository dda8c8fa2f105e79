package filesync

// A listed file without a reachable copy may return, so it stays in the catalog until an operator drops it.
// The merges of the other files continue meanwhile.

import (
	"slices"

	"bunting.example/wqkv/internal/core/archive"
)

// unavailableFiles summarizes the files that a leader excludes from merges. Each change of it renews the planning.
type unavailableFiles struct {
	// count is that of the leader's unavailableQueue.
	count int
	// oldCount is that of its oldQueue while a member reports an unavailable file, and otherwise 0. The report has
	// no name, and a substitute never tries to fetch its old files, so it must assume that of each.
	oldCount int
}

func (c *coordinator) updateUnavailableFiles() {
	s := c.shard
	next := unavailableFiles{count: s.inventory.count(unavailableQueue)}
	lacksFile := func(member memberState) bool {
		return member.report.coverage == coversAvailable && !s.getHealth(member.node).Down
	}
	if slices.ContainsFunc(c.members, lacksFile) {
		next.oldCount = s.inventory.count(oldQueue)
	}
	if next != c.unavailable {
		c.unavailable = next
		c.isMergeSettled = [archive.KindCount]bool{}
	}
}

// buildUnavailablePredicate returns the IsUnavailable of a merge policy, which is nil while every file is available.
func (c *coordinator) buildUnavailablePredicate() func(*archive.Descriptor) bool {
	if c.unavailable == (unavailableFiles{}) {
		return nil
	}
	return func(listed *archive.Descriptor) bool {
		queue := c.shard.inventory.files[listed.Name].queue
		return queue == unavailableQueue || queue == oldQueue && c.unavailable.oldCount > 0
	}
}

// MayBeLost reports that the node has found its copy of a file damaged, or no node that provides it, and has not replaced it yet.
func (s *Shard) MayBeLost(name archive.Name) bool {
	found := s.inventory.files[name]
	return found != nil && (found.presence == damaged || found.isUnavailable)
}
