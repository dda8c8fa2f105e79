package replica

import "slices"

// ApplyOldEntries passes the commands that were committed at its previous call to apply, and drops their entries.
// It stops before a command for which apply returns false. The newer entries stay, for members that lag.
func (i *Image) ApplyOldEntries(apply func(index uint64, payload []byte) bool) {
	index := i.log.base.Index
	for ; index < i.oldCommitIndex; index++ {
		next := i.log.getEntry(index + 1)
		if next.kind == commandEntry && !apply(index+1, next.payload) {
			break
		}
		if next.kind == configEntry {
			i.base.Config, _ = decodeConfig(next.payload) // checkEntries has accepted it
			i.base.ConfigPosition = Position{next.term, index + 1}
		}
		i.base.incarnations = i.base.incarnations.add(next, index+1)
	}
	if index > i.log.base.Index {
		i.log.compactThrough(index)
		// The slack that a running replica keeps would add up over thousands of shards.
		i.base.Position, i.log.data, i.log.slots = i.log.base, slices.Clone(i.log.data), slices.Clone(i.log.slots)
	}
	i.oldCommitIndex = i.commitIndex
}
