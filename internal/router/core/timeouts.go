package core

import (
	"time"

	"bunting.example/wqkv/internal/core/admission"
)

// Ticks and deadlines.
const (
	// TickInterval is the resolution of hedges, retries and deadlines.
	TickInterval = 2 * time.Millisecond
	// fastTickInterval replaces it while reads take less than that, where it would be most of a hedge's delay.
	fastTickInterval = time.Millisecond
	// idleTickInterval applies with no operation in flight: it only closes idle connections and pings degraded nodes.
	idleTickInterval = time.Second
	// maxTimeout keeps a distant deadline from overflowing a timestamp.
	maxTimeout = 24 * time.Hour
	// An operation ends a twentieth of its timeout early, at most maxDeadlineMargin, so
	// that the caller sees the classified error and not its own timeout.
	maxDeadlineMargin = 25 * time.Millisecond
	// maxPollInterval bounds the delay with which an operation that cannot send notices that it can.
	maxPollInterval = 20 * time.Millisecond
	// maxPendingPollInterval replaces it while a congested node has an attempt.
	maxPendingPollInterval = 100 * time.Millisecond
	// A tick that is more than maxTickLateness late shows that this process has not been reading its connections either.
	maxTickLateness = 20 * time.Millisecond
)

// Dials.
const (
	// A restarted node is found within maxDialBackoff, and a dead one costs a dial that often.
	minDialBackoff = 10 * time.Millisecond
	maxDialBackoff = time.Second
	// dialGracePeriod is how long an operation waits for its preferred node's dial before it tries others.
	dialGracePeriod = 10 * time.Millisecond
	// denialLifetime exceeds the interval between the dials of a busy router. An idle one dials again before it fails a call.
	denialLifetime = 2 * maxDialBackoff
)

// Retries and routes.
const (
	// A redirect is cheap for the node, and usually ends with an election that is in progress.
	minRedirectBackoff = time.Millisecond
	maxRedirectBackoff = 10 * time.Millisecond
	// Other refusals report a lasting condition, such as a missing quorum.
	minUnavailableBackoff = 4 * time.Millisecond
	maxUnavailableBackoff = 200 * time.Millisecond
	// nonMemberBackoff is how long selectReplica skips a node without a replica. A redirect can still name it.
	nonMemberBackoff = 250 * time.Millisecond
	// fallbackDelay is the age at which an operation also tries nodes that are not presumed members. It exceeds a failover.
	fallbackDelay = 300 * time.Millisecond
	// outageDelay is the time without an answer after which a shard's operations share their resends. It exceeds a failover.
	outageDelay = 300 * time.Millisecond
	// maxResendCredit lets unused resends accumulate for a burst. A slow majority looks like an outage, and its hedges must not wait.
	maxResendCredit = 6 * maxUnavailableBackoff
	// writeResendInterval spreads the old writes of a shard, which would otherwise overflow the queue of its new leader.
	writeResendInterval = 25 * time.Microsecond
	// permitLifetime exceeds the wait in a node's queue. An operation that takes longer waits for something else, such as a stopped shard.
	permitLifetime = 300 * time.Millisecond
)

// Overload.
const (
	// The backoff after a refusal for overload doubles from minOverloadBackoff, about one iteration of a full node.
	minOverloadBackoff = 20 * time.Millisecond
	// maxPermitLifetime bounds the extension of permitLifetime on a node whose queue is longer.
	maxPermitLifetime = 2 * time.Second
	// burstMeasurementDelay covers a write and one interval of its node's throughput.
	burstMeasurementDelay = 200 * time.Millisecond
	// maxNodeQueueDelay ends the burst that a queue took at the onset of an overload.
	maxNodeQueueDelay = time.Second
	// A burst may grow for 1/burstGrowthDivisor of the part of its timeout above minBurstTimeout, up to maxBurstGrowth.
	// That is about 300 ms for a timeout of 10 s. With the default one, an overload is refused from its start.
	minBurstTimeout    = 5 * time.Second
	burstGrowthDivisor = 16
	maxBurstGrowth     = 2 * time.Second
	// A longer interval between two peaks of a backlog counts as maxBurstGrowthStep, so that separate batches are no overload.
	maxBurstGrowthStep = admission.Interval
	// burstSeparation exceeds the time for which a refusal marks a queue as overloaded.
	burstSeparation = time.Second
	// excessCheckInterval bounds the delay with which the excess of a burst is refused once it has become an overload.
	excessCheckInterval = 250 * time.Millisecond
	// While a queue refuses, an operation waits there for at most 1/overloadedQueueDivisor of its timeout.
	overloadedQueueDivisor = 8
	// One that it had taken before may wait for 1/burstQueueDivisor, or while it has maxOverloadedLatency left.
	burstQueueDivisor    = 4
	maxOverloadedLatency = 2500 * time.Millisecond
	// backlogCheckInterval bounds the delay with which a queue notices that time has widened its window.
	backlogCheckInterval = 25 * time.Millisecond
	// A node is no longer busy once a ping has been unanswered for maxBusySilence.
	maxBusySilence = admission.TargetDelay
)

// Searches.
const (
	// refusedSearchDelay replaces fallbackDelay while replicas refuse, which usually means an election or a missing quorum.
	refusedSearchDelay = 1500 * time.Millisecond
	// otherCellSearchDelay exceeds the onset of a slow majority, and leaves half of the default timeout.
	otherCellSearchDelay = 5 * time.Second
	// searchStepInterval lets the nodes of one step connect and answer before the next are dialed.
	searchStepInterval = 50 * time.Millisecond
	// The pause between two passes is minSearchPause plus half the time without an answer, at most maxSearchPause.
	minSearchPause = 500 * time.Millisecond
	maxSearchPause = 10 * time.Second
	// A router sends one probe per probeInterval however many shards are down, and saves up to maxProbeCredit for a burst.
	// Without a budget of extra messages, it sends one per extraMessageInterval.
	probeInterval  = 500 * time.Microsecond
	maxProbeCredit = 4 * time.Second
)

// Reads.
const (
	// A read is hedged after three times its node's latency plus hedgeMargin, which covers scheduling delays.
	hedgeMargin = 3 * time.Millisecond
	// stalledReadDelay is the interval at which a read exceeds the limits on hedges, so that
	// replicas that cannot reach a quorum do not delay it until its deadline.
	stalledReadDelay = 250 * time.Millisecond
	// costlyReadDelay is well above a pass over the largest history file, which a hedge would repeat.
	costlyReadDelay = time.Second
	// A node is busy if its read latency exceeds another's by half plus busyMargin. A follower's extra round would cancel a smaller gain.
	busyMargin = 2 * time.Millisecond
	// readRateInterval is long enough to count a hot shard's reads, and short beside the life of a hot key.
	readRateInterval = 500 * time.Millisecond
	// Reads avoid a leader whose recent stalls add up to minAvoidedStalls: 2% of stallDecayTime, which would set the p99.
	// maxRecentStalls lets them return within five seconds of a long outage.
	minAvoidedStalls = 60 * time.Millisecond
	stallDecayTime   = 3 * time.Second
	maxRecentStalls  = 300 * time.Millisecond
	// lateReadAge exceeds a hedge and a takeover. A Get of a key with late ones waits sharingDelayStep for each, up to maxSharingDelay.
	lateReadAge      = 100 * time.Millisecond
	sharingDelayStep = 500 * time.Microsecond
	maxSharingDelay  = 20 * time.Millisecond
	// offloadBackoff follows a redirect, which a follower outside the write quorum usually gives.
	offloadBackoff = 20 * time.Millisecond
)

// Writes.
const (
	// A write is overdue after three times its node's latency plus overdueWriteMargin, which covers a slow flush.
	overdueWriteMargin = 8 * time.Millisecond
	// minSilenceMargin and maxSilenceMargin bound a silenceMargin: an idle machine's wake-up latency, and a stall that hedging should hide.
	minSilenceMargin = 500 * time.Microsecond
	maxSilenceMargin = 50 * time.Millisecond
	// maxDegradedWait caps that delay on a degraded node, whose shards probably have new leaders.
	maxDegradedWait = 50 * time.Millisecond
	// A shard sends one discovery attempt per interval, however many of its writes wait. The
	// interval is an eighth of the waiting time, from minDiscoveryInterval to maxUnavailableBackoff.
	minDiscoveryInterval = 4 * time.Millisecond
	// relayDelay exceeds the time in which followers replace a failed leader: one
	// that they still name after it is unreachable only from here.
	relayDelay = 400 * time.Millisecond
	// After relayRetryDelay a write may use a second relay. A partition that spreads can cut the first off from the leader too.
	relayRetryDelay = 200 * time.Millisecond
	// A degraded leader's relays are probed at an eighth of the age of its fault, up to maxPathProbeInterval.
	maxPathProbeInterval = 5 * time.Second
	// leaderConfirmationInterval bounds the time for which writes are relayed around a leader that has been replaced.
	leaderConfirmationInterval = time.Second
	// maxDiscoverySilence is how recently a node must have sent a frame to receive a
	// discovery attempt or a relay. A write sent into a partition could only end as unknown.
	maxDiscoverySilence = 250 * time.Millisecond
	// A refused write stops sending twice its slowest refusal plus finalAttemptMargin before
	// its deadline. An attempt that the deadline cuts off would turn unavailable into unknown.
	finalAttemptMargin = 50 * time.Millisecond
)

// Node health.
const (
	// A node is slow above slowLatencyFactor times the baseline plus slowLatencyMargin, which covers scheduling delays.
	slowLatencyMargin = 5 * time.Millisecond
	// minSlowDuration keeps a node that answers pings quickly and reads slowly from flapping.
	minSlowDuration = 500 * time.Millisecond
	// minUnresponsiveSilence is close to the silence after which followers replace a leader.
	minUnresponsiveSilence = 100 * time.Millisecond
	// minDownSilence ends the wait of a read that only this node may be able to answer.
	minDownSilence = time.Second
	// baselineInterval bounds the cost of sorting the latencies of all connections.
	baselineInterval = 20 * time.Millisecond
	// A degraded node is pinged at a quarter of the age of its fault, within these bounds: short faults end soon, and long ones cost little.
	minPingInterval = 10 * time.Millisecond
	maxPingInterval = time.Second
	// The interval of a degraded connection that is not used grows with that time, up to maxUnusedPingInterval.
	// Hundreds of routers find a saturated machine slow at once, and their pings would keep it saturated.
	maxUnusedPingInterval = 5 * time.Second
	// After maxSilentDuration the router reconnects, rather than wait out TCP's retransmission backoff.
	maxSilentDuration = 4 * time.Second
)

// Frame pacing.
const (
	// A node that queues for less than minFrameInterval gains too little from larger frames.
	// One that queues for more than maxFrameInterval is slow for another reason than frames.
	minFrameInterval = 5 * time.Millisecond
	maxFrameInterval = 32 * time.Millisecond
)
