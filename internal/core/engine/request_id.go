package engine

import "bunting.example/wqkv/internal/core/command"

// BuildRequestID is command.BuildRequestID with the cluster's time, for the node's own writes.
func (e *Engine) BuildRequestID(randomHigh, randomLow uint64) command.RequestID {
	return command.BuildRequestID(e.getClusterTimeMs(), randomHigh, randomLow)
}

// chooseUnagreedTimeMs returns the time that limits the lead of the request ID of body while the clocks do not agree.
func (e *Engine) chooseUnagreedTimeMs(target *hostedShard, kind command.Kind, body []byte) int64 {
	nowMs := e.getClusterTimeMs()
	var transfer command.Command
	// A closing takes the ID to show that its hold is too recent to be forgotten, so that must not be from the future.
	if kind == command.Transfer && transfer.Decode(body) == nil && transfer.Transfer.HoldTimeoutMs > 0 {
		return min(nowMs, (*replicaHost)(e).EstimateUnixMs().LowerMs)
	}
	// Clocks that would refuse an applied request ID have gone back. Any other write applies once whatever its ID's lead.
	if !e.clock.admission.isSet && target.GetLatestRequestMs()-nowMs > command.MaxRequestIDLead.Milliseconds()+clockToleranceMs {
		return e.now.Monotonic.Milliseconds() + e.clock.fastestMs
	}
	return nowMs
}
