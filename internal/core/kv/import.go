package kv

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

func (s *Store) applyBeginImport(arguments command.BeginImportArguments, version uint64, result *command.Result) {
	if s.version < protocol.Version5 {
		refuseBeforeVersion5(result)
		return
	}
	s.scratch = s.keys.BeginImport(arguments, version).AppendTo(s.scratch[:0])
	result.Value = s.scratch
}

// refuseBeforeVersion5 answers an entry whose state a store of protocol version 4 could not save. The caller retries.
func refuseBeforeVersion5(result *command.Result) {
	result.SetError(command.StatusUnavailable, "the shard has not reached protocol version 5 yet")
}
