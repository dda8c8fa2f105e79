package engine

// A Capture needs a time that is not before the right one, whatever the network does. A peer's reading is behind by
// its delay, and the average round trip does not bound a delay that has just begun. The bounds on the peer's
// monotonic clock hold under any delay, and each reading relates that clock to the peer's wall clock.

// maxRoundingErrorMs covers the truncation of two nodes' clocks to milliseconds.
const maxRoundingErrorMs = 2

// captureClock has the result of computeLatestOffsetMs for each clock that answers, and this node's own offset.
type captureClock struct {
	// offsets is sorted, and reused by each update.
	offsets []int64
	// upperIndex is that of clusterClock.upperBoundMs.
	upperIndex int
}

// computeLatestOffsetMs returns the offset to a time that is right or late, if the wall clock of known is right.
// If that clock may equal this node's, which has ownOffsetMs, the two count as equal, so that a slow network refuses no Capture.
func (e *Engine) computeLatestOffsetMs(known *peer, ownOffsetMs int64) int64 {
	clocks := e.getPeerClocks(known)
	bounds := clocks.current.getBounds(e.now.Monotonic)
	// Until the peer has returned a reading, nothing shows that this node's clock is fast.
	if clocks.current.bootID != known.bootID || bounds.MaxOffset >= unboundedOffset/2 {
		return max(ownOffsetMs, clocks.unixOffsetMs)
	}
	earliestMs := clocks.monotonicToUnixMs + bounds.MinOffset.Milliseconds()
	// The bounds are inverted for one round trip after this machine was suspended.
	latestMs := clocks.monotonicToUnixMs + max(bounds.MinOffset, bounds.MaxOffset).Milliseconds()
	if earliestMs-maxRoundingErrorMs <= ownOffsetMs && ownOffsetMs <= latestMs+maxRoundingErrorMs {
		return ownOffsetMs
	}
	return latestMs
}

// getCaptureOffsetMs is the upper bound of computeNarrowedBounds without the delay of the readings.
func (c *clusterClock) getCaptureOffsetMs() int64 {
	offsets, upperIndex := c.capture.offsets, c.capture.upperIndex
	if !c.isNarrowed {
		return offsets[upperIndex]
	}
	return min(max(c.narrowedUpperMs, offsets[len(offsets)-1-upperIndex]), offsets[upperIndex])
}

// getOffsetAfterOutageMs is not narrowed, since what the node knew before an outage may no longer hold.
func (c *captureClock) getOffsetAfterOutageMs() int64 {
	return c.offsets[max(c.upperIndex, len(c.offsets)-2)]
}
