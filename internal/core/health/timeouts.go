package health

import "time"

// Config contains the timing parameters that tests and the engine need. Start from DefaultConfig.
type Config struct {
	// BootID offsets the timestamps in headers, so that an echo of an earlier
	// boot's timestamp is not taken for a round trip.
	BootID uint64
	// HeartbeatInterval is the longest interval between frames to a peer.
	HeartbeatInterval time.Duration
	// DownTimeout is the time without a frame, in either direction, after which a peer is Down.
	// It spans three heartbeats, so one late heartbeat changes nothing.
	DownTimeout time.Duration
	// SlowMargin is the absolute part of the threshold for a constant delay. It exceeds the pacing of a busy node.
	SlowMargin time.Duration
	// StallTimeout is the absolute part of the threshold for a single flush, which a checkpoint can delay by 100 ms.
	StallTimeout time.Duration
	// SustainedAfter is the duration after which a fault moves votes and starts the full probation.
	// A garbage collection or a VM migration ends sooner.
	SustainedAfter time.Duration
	// Probation follows a sustained fault or a verdict of Slow, and doubles with each recent return.
	Probation time.Duration
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		HeartbeatInterval: 40 * time.Millisecond,
		DownTimeout:       120 * time.Millisecond,
		SlowMargin:        10 * time.Millisecond,
		StallTimeout:      200 * time.Millisecond,
		SustainedAfter:    500 * time.Millisecond,
		Probation:         16 * time.Second,
	}
}

// Reachability.
const (
	// connectTimeout is the time that a new peer has to connect and echo a timestamp.
	connectTimeout = time.Second
	// settleTimeout is how long a peer that returns with a much higher round trip
	// stays Down while the reports that decide between Slow and Healthy arrive.
	settleTimeout = time.Second
	// unsettledDuration covers settleTimeout and one delay of the same length.
	unsettledDuration = 2 * time.Second
	// maxReordering separates a reordered frame from a frame of another boot.
	maxReordering = 10 * time.Second
	// pauseTolerance is the part of a gap between Evaluate calls that is never a pause.
	pauseTolerance = 10 * time.Millisecond
)

// Constant delays.
const (
	// bucketDuration spans two heartbeats, so each bucket of an idle link has a sample.
	bucketDuration = 80 * time.Millisecond
	// reportInterval makes every third heartbeat carry the sender's round trips.
	reportInterval = 120 * time.Millisecond
	// compareInterval bounds the cost of the comparison, which is quadratic in the peers.
	compareInterval = 35 * time.Millisecond
	// confirmDuration exceeds reportInterval, so that a change that affects
	// all nodes reaches the whole matrix before any verdict follows from it.
	confirmDuration = 200 * time.Millisecond
	// maxZoneRoundTrip is the longest round trip between two sites on Earth. A longer one is a fault.
	maxZoneRoundTrip = 350 * time.Millisecond
)

// Flushes.
const (
	// recentFlushAge is the age up to which a flush latency is used in predictions.
	recentFlushAge = 2 * time.Second
	// Idle time before a sample flush: while a suspicion is being confirmed, while this
	// node's disk is Slow or on probation, and while a peer's disk is Slow.
	confirmSampleInterval   = 20 * time.Millisecond
	recoverySampleInterval  = 200 * time.Millisecond
	referenceSampleInterval = time.Second
)

// Ranking.
const (
	// overdueTolerance is the part of a reply's delay, or of one flush, that is noise.
	overdueTolerance = 5 * time.Millisecond
	// Latencies within a quarter plus equalLatencyMargin of each other are near-equal.
	equalLatencyMargin = 2 * time.Millisecond
)

// The tail.
const (
	// tailInterval is long enough that one stall falls into one interval, and
	// short enough that shortWindow intervals fit into the 5 s in which a fault must be found.
	tailInterval = 250 * time.Millisecond
	// firstLevelLateness makes the lowest level that counts 6 ms, which a stall of 10 ms reaches.
	firstLevelLateness = 3 * time.Millisecond
	// timerTolerance is the usual delay of a wake-up, which is no stall.
	timerTolerance = 1500 * time.Microsecond
)

// Noise and load. journal/excused-lateness.md has the measurements.
const (
	peakDecayTime = 8 * time.Second
	// noiseEndTime without any lateness ends a peak.
	noiseEndTime = 7 * time.Second
	// peakFactor times a peak is exceeded so rarely that a takeover may follow.
	peakFactor = 3
	// Among mixed machines, the weaker ones are late by up to noiseSpread times the median's lateness.
	noiseSpread = 10
	// maxExcess bounds a peak, and the lateness beyond the cell's that load or a weaker machine explains.
	// A delay of 800 ms therefore remains a fault under any load.
	maxExcess = 48 * time.Millisecond
	// A node counts as overloaded once it has left requests queued for fullBacklogShare of the recent time.
	fullBacklogShare = 0.1
)

// Pauses by a host or by an overload. journal/k334-elections-on-noisy-hosts.md has the measurements.
const (
	// A cell whose peak is at most quietCellPeak has no ordinary pause. Pacing and garbage collection stay below it.
	quietCellPeak = 10 * time.Millisecond
	// The pauses that are too rare to learn from are up to pausePerPeakFactor times the rest of the cell's peak,
	// and up to longestPauseFactor times the longest one of about the last pauseDecayTime.
	pausePerPeakFactor = 50
	longestPauseFactor = 3
	pauseDecayTime     = time.Minute
	// maxExcusedPause is about the p99.9 of a bare round trip between such machines. A delay of 800 ms remains a fault.
	maxExcusedPause = 500 * time.Millisecond
	// overloadHoldTime spans the gaps in which the clients of an overloaded cell back off.
	overloadHoldTime = 2 * time.Second
	// minOutageCount silent members can leave a shard without a fast quorum, which no client can wait out.
	minOutageCount = 3
)
