package shard

import "bunting.example/wqkv/internal/core/command"

// NeedsCapacity reports whether a command must be refused at a memory or disk limit. Those that free space or settle
// an earlier write never are: the limit would otherwise keep a caller from learning an outcome until it has expired.
func (s *Shard) NeedsCapacity(body []byte) bool {
	var request command.Command
	_ = request.Decode(body) // body is validated
	switch request.Kind {
	case command.Put, command.Add, command.Import, command.Transfer:
		return !s.machine.getStore().HasRecord(&request)
	case command.Restore:
		return len(request.Value) > 0
	}
	return false
}
