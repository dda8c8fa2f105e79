package engine

import (
	"fmt"

	"bunting.example/wqkv/internal/core/command"
)

// BuildRequestID is command.BuildRequestID with the cluster's time, for the node's own writes.
func (e *Engine) BuildRequestID(randomHigh, randomLow uint64) command.RequestID {
	return command.BuildRequestID(e.getClusterTimeMs(), randomHigh, randomLow)
}

// checkIdentityTime compares the timestamp of a write's identity with the cluster's time. Whatever both limits
// admit applies at most once. Without agreement on the time, the horizons in the log decide
// alone what is too old, and a refusal is not final, because this node's clock may be the wrong one. Nor is one
// that a pending jump would lift.
func (e *Engine) checkIdentityTime(kind command.Kind, body []byte, refusal *command.Result) bool {
	if e.clusterMap == nil {
		return true
	}
	identityMs := command.PeekIdentityMs(body)
	name := "request_id"
	isRequestID := command.PeekFlags(body)&command.FlagIdempotencyKey == 0
	if !isRequestID {
		name = "first_sent_at"
	}
	ageMs := e.getClusterTimeMs() - identityMs
	leadMs := identityMs - e.getAdmissionTimeMs()
	retention := e.clusterMap.RequestRetention
	canExpire := isRequestID && !kind.NamesEarlierWrite() && e.clock.isAgreed
	switch {
	case canExpire && min(ageMs, e.getEarliestTimeMs()-identityMs) > retention.Milliseconds():
		message := fmt.Sprintf("request_id is %d ms old, and request_retention is %v", ageMs, retention)
		*refusal = command.Result{Status: command.StatusExpired, Message: message}
	case leadMs > command.MaxRequestIDLead.Milliseconds():
		const format = "%s is %d ms ahead of the cluster's time, and the limit is %v: check the client's clock"
		message := fmt.Sprintf(format, name, leadMs, command.MaxRequestIDLead)
		*refusal = command.Result{Status: command.StatusInvalid, Refusal: command.RefusalClockSkew, Message: message}
		if !e.clock.isAgreed || identityMs-e.getLatestTimeMs() <= command.MaxRequestIDLead.Milliseconds() {
			refusal.Status = command.StatusUnavailable
		}
	default:
		return true
	}
	return false
}

// getAdmissionTimeMs returns the time from which the lead of an identity is limited. Before the first agreement, one
// right clock beside slow ones is indistinguishable from one fast clock beside right ones. Refusing a right
// timestamp stops all writes, and admitting a wrong one only keeps its outcome longer, so the latest clock counts.
func (e *Engine) getAdmissionTimeMs() int64 {
	if !e.clock.admission.isSet {
		return e.now.Monotonic.Milliseconds() + e.clock.fastestMs
	}
	return e.getClusterTimeMs()
}
