package replica

// A member receives one window per round trip, so a fixed window would leave a distant one behind for good. The window
// grows while more data in flight does not delay the acknowledgements, and so stays small on a link that is saturated.

import "time"

const (
	// minWindowBytes is what a leader may always send to one member without an acknowledgement.
	minWindowBytes = 1 << 20
	// maxWindowBudgetBytes bounds the extensions of all windows of a node. It is half of a connection's send queue.
	maxWindowBudgetBytes = 32 << 20
	// maxWindowRoundTrip is explained by no distance. A member that takes longer is stalled or congested.
	maxWindowRoundTrip = 2 * RoundTimeout
)

type sendWindow struct {
	// extensionBytes is what the member needs beyond minWindowBytes.
	extensionBytes int
	// baseRoundTrip is the time to an acknowledgement with at most the minimum window in flight.
	baseRoundTrip time.Duration
	// One append at a time is timed: at timedAt, timedBytes were in flight through timedIndex. That is 0 once it is acknowledged.
	timedIndex uint64
	timedBytes int
	timedAt    time.Duration
}

func (w *sendWindow) noteSend(now time.Duration, index uint64, inFlightBytes int) {
	if w.timedIndex == 0 {
		w.timedIndex, w.timedBytes, w.timedAt = index, inFlightBytes, now
	}
}

func (w *sendWindow) noteAcknowledgement(now time.Duration, index uint64) {
	if w.timedIndex == 0 || index < w.timedIndex {
		return
	}
	roundTrip := max(now-w.timedAt, 1)
	if w.timedBytes <= minWindowBytes+2*maxAppendBytes || 2*roundTrip < w.baseRoundTrip {
		w.baseRoundTrip = roundTrip
	}
	speed := min(float64(w.baseRoundTrip)/float64(roundTrip), 1)
	neededBytes := int(2*float64(w.timedBytes)*speed*speed) - minWindowBytes
	w.extensionBytes, w.timedIndex = min(max(neededBytes, w.extensionBytes/8*7), maxWindowBudgetBytes), 0
}

func (w *sendWindow) isOverdue(now time.Duration) bool {
	return w.timedIndex != 0 && now-w.timedAt > maxWindowRoundTrip
}

// grantExtension reduces all extensions in proportion while their sum exceeds the node's budget.
func (e *Env) grantExtension(extensionBytes int) (grantedBytes int) {
	budgetBytes, demandBytes := min(e.RetainedLogBudgetBytes, maxWindowBudgetBytes), max(e.windowDemandBytes, extensionBytes)
	if demandBytes <= budgetBytes {
		return extensionBytes
	}
	return int(int64(extensionBytes) * int64(budgetBytes) / int64(demandBytes))
}

// updateWindowDemand charges the largest extension to the node's budget, since the members share the entries in memory.
func (r *Replica) updateWindowDemand() {
	demandBytes := 0
	for index := range r.members.peers {
		window := &r.members.peers[index].window
		if r.env.Now-window.timedAt > maxWindowRoundTrip {
			window.extensionBytes = 0
		}
		demandBytes = max(demandBytes, window.extensionBytes)
	}
	r.env.windowDemandBytes += demandBytes - r.leadership.windowDemandBytes
	r.leadership.windowDemandBytes = demandBytes
}
