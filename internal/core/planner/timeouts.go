package planner

import "time"

// Planning.
const (
	// recheckInterval is how often a shard that is not settled is planned while its inputs do not change.
	recheckInterval = time.Second
	// retryInterval follows an action, or a refusal by the budget. A healthy shard completes a change sooner.
	retryInterval = 200 * time.Millisecond
	// optionalInterval paces a node's optional changes, so that a recovery causes no burst.
	optionalInterval = 100 * time.Millisecond
	// verdictSpread is the time between the first and the last verdict on nodes that fall silent at once: one heartbeat.
	verdictSpread = 40 * time.Millisecond
	// surveyInterval is about the time in which a changed round trip reaches all nodes.
	surveyInterval = 250 * time.Millisecond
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
	// urgentPersistence applies instead beyond urgentTolerance. It outlasts a delay that makes a node Slow.
	urgentPersistence = time.Second
	// takeoverBackoff keeps a shard from the leader that it has just replaced. It doubles with each recent return.
	takeoverBackoff = 10 * time.Second
	// firstReturnDelay applies instead to a shard without a recent return, if the stall got a verdict and therefore a probation.
	firstReturnDelay = 4 * time.Second
	// returnDelayPerPause times the cell's ordinary pause is a lower bound of both: up to two minutes.
	returnDelayPerPause = 240
)

// Load.
const (
	// loadInterval counts at least 500 units of work on an overloaded node, so chance changes the rate by under 5%.
	loadInterval = 500 * time.Millisecond
	// overloadPersistence spans three measurements, so one burst moves nothing.
	overloadPersistence = time.Second
	// loadReportDelay is the time until the report of a new leader includes the shard.
	loadReportDelay = 3 * loadInterval
	// hotShardPersistence keeps the votes from following a key that is hot for a moment only.
	hotShardPersistence = 2 * time.Second
)

// Replicas.
const (
	// downVoterDelay is how long a Down voter keeps a vote that could move to a new replica instead.
	// A node with a long delay is Down for up to 1.5 s before it is Slow.
	downVoterDelay = 2 * time.Second
	// joinTimeout cancels a join whose replica has made no progress for this long.
	joinTimeout = 2 * time.Minute
	// joinOutageTimeout is how long a join waits for a node that has stalled or is restarting.
	joinOutageTimeout = 10 * time.Second
	// joinBackoff delays the next join of an intended member after its cancelled join.
	// A node that is not a peer looks healthy, so only a join shows that it is down.
	joinBackoff = 30 * time.Second
	// slowMoveDelay is the age from which a step of a move is reported to operators.
	slowMoveDelay = 5 * time.Second
	// joinExpiry frees the slot of a join whose shard this node no longer plans.
	joinExpiry = 5 * time.Second
)
