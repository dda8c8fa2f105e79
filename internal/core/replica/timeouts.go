package replica

import "time"

// Timeouts decide only when to try something; Env.RecoveryTimeout is the one exception. Most are
// extended by a multiple of the measured quorum latency, so that they suit any distance between nodes.
const (
	// minHedgeDelay exceeds the scheduling noise of a healthy node, so that few rounds go to every member.
	minHedgeDelay = 2 * time.Millisecond
	// retransmitInterval can be long because connections lose messages only when they are reset.
	retransmitInterval = 200 * time.Millisecond
	// QueueTimeout is how long a request waits for a leader or a reachable quorum. It covers one election.
	QueueTimeout = 300 * time.Millisecond
	// RoundTimeout bounds a read round or a commit, and with it the disk losses that one round can span.
	RoundTimeout = time.Second
	// slowRoundLatency is the latency from which a second read round may outlast a call.
	slowRoundLatency = RoundTimeout / 2
	// handoverTimeout leaves the writes that a failed handover has queued time to commit.
	handoverTimeout = QueueTimeout / 3
	// commitFlushDelay is how long a commit index may stay unflushed on an idle shard.
	commitFlushDelay = 200 * time.Millisecond
	// leaderCheckDelay lets an Append that is in flight make a LeaderCheck unnecessary.
	leaderCheckDelay = 100 * time.Millisecond

	// pollTimeout ends a takeover that a second stalled voter blocks. The health verdicts then start an ordinary election.
	pollTimeout = 50 * time.Millisecond
	// pollRetryInterval keeps a successor with a bad link from polling for every request.
	pollRetryInterval = 10 * time.Millisecond

	// campaignStagger separates the members' first attempts, so that votes rarely split.
	campaignStagger = 30 * time.Millisecond
	// A failed attempt is retried after minCampaignRetry, doubled maxRetryDoublings times at most.
	minCampaignRetry  = 8 * time.Millisecond
	maxRetryDoublings = 6
	// lateVoteTimeout covers a slow round trip or two slow flushes. Like RoundTimeout, it bounds the disk losses that a ballot can span.
	lateVoteTimeout = 2 * RoundTimeout
	// earlyBallotTimeout adds the time in which late voters that are fast to each other judge themselves slow. They decline until then.
	earlyBallotTimeout = lateVoteTimeout + RoundTimeout
	// suspectCampaignDelay lets healthy members win before a slow one tries.
	suspectCampaignDelay = 500 * time.Millisecond
	// suspectRefusalDuration is how long a healthy member that campaigns refuses a slow competitor,
	// plus the quorum round trips of one failed election and a second one.
	suspectRefusalDuration = 3 * time.Second
)
