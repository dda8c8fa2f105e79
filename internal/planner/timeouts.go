package planner

import "time"

// Planning.
const (
	// recheckInterval is how often a shard with unchanged inputs is planned, for timers and latencies.
	recheckInterval = time.Second
	// retryInterval follows an action, or a refusal by the budget. A healthy shard completes a change sooner.
	retryInterval = 200 * time.Millisecond
	// optionalInterval paces a node's optional changes, so that a recovery causes no burst.
	optionalInterval = 100 * time.Millisecond
	// leadershipGap without a call of Plan means that this node did not lead the shard meanwhile.
	leadershipGap = time.Second
	// stateRetention is how long the state of a shard that is no longer led is kept.
	stateRetention = time.Minute
	// manualLifetime bounds how long an operator's table overrides the planner.
	manualLifetime = 10 * time.Minute
)

// Leaders.
const (
	// minLeadershipDuration lets a new leader learn which members are Ready before it makes optional changes.
	minLeadershipDuration = 500 * time.Millisecond
	// handoverRetryInterval limits the time that writes spend queued behind handovers that fail.
	handoverRetryInterval = time.Second
	// A new designated leader must be predicted better at every check for this long.
	// Leaving the preferred leader takes longer, because it unbalances the placement.
	returnPersistence = 3 * time.Second
	leavePersistence  = 10 * time.Second
)

// Replicas.
const (
	// joinTimeout cancels a join whose replica does not catch up.
	joinTimeout = 2 * time.Minute
	// joinBackoff delays the next join of an intended member after a cancelled join.
	// A node that is not a peer looks healthy, so only a join shows that it is down.
	joinBackoff = 30 * time.Second
	// joinExpiry frees the slot of a join whose shard this node no longer plans.
	joinExpiry = 5 * time.Second
)
