package kv

// The links of a view, as the backup and export commands of earlier releases need them.

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

// HasStoppedLink reports whether a link from the shard waits for a reset.
func (s *View) HasStoppedLink() bool {
	return slices.ContainsFunc(s.GetLinks(), func(link Link) bool { return link.isStopped })
}

// BuildVersion2Links returns the links for a reader that knows no epochs, or false if the last reset has spared one.
// Each inbox enters the shard's epoch, as its next credit would make it. If its source has not, the reader finds a mismatch.
func (s *View) BuildVersion2Links() (links []Link, isPossible bool) {
	links = slices.Clone(s.GetLinks())
	for index := range links {
		epoch := command.GetLinkEpoch(links[index].OutboxFloor)
		if epoch != command.GetLinkEpoch(links[0].OutboxFloor) {
			return nil, false
		}
		links[index].enterEpoch(epoch)
	}
	return links, true
}
