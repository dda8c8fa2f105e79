package engine

import "bunting.example/wqkv/internal/core/command"

// BuildRequestID is command.BuildRequestID with the cluster's time, for the node's own writes.
func (e *Engine) BuildRequestID(randomHigh, randomLow uint64) command.RequestID {
	return command.BuildRequestID(e.getClusterTimeMs(), randomHigh, randomLow)
}
