package shard

import (
	"fmt"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
)

// refusePendingHistory fails read if the node's map has history on before the shard has, and reports whether it has.
func (s *Shard) refusePendingHistory(read request) bool {
	isPending := s.getSettings().HistoryRetention != 0 && !s.machine.getStore().GetHistory().IsEnabled()
	if isPending {
		s.fail(read, command.StatusUnavailable, command.RefusalHistoryOff, "history_retention is set, and the shard's leader has yet to log that")
	}
	return isPending
}

// refuseUnreadableHistory makes the router ask the other members.
func (s *Shard) refuseUnreadableHistory(read request, file *archive.Descriptor) {
	const format = "no reachable replica of shard %d can read the history file %s, which this read needs. Start the replicas " +
		"that are down; if none has a good copy, `wqkv recover drop-file %[2]s` gives up the shard's history through that file"
	s.fail(read, command.StatusUnavailable, command.RefusalArchiveUnreadable, fmt.Sprintf(format, s.GetShard(), file.Name))
}
