package sim

import (
	"fmt"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/tools/keymodel"
)

const maxAttemptCount = 8

type workload struct {
	keys []*key
	// writes contains every write by its request ID, and operations every operation in start order.
	writes     map[command.RequestID]*operation
	operations []*operation
	// lastTimestamp orders invocations, commits and responses, also within one instant.
	lastTimestamp       int64
	clientClockOffsetMs int64
	areClientsStopped   bool
	routerWorkload
	paymentWorkload
	ledgerWorkload
	identityWorkload
	backupWorkload
}

type key struct {
	name  []byte
	hash  uint64
	shard *shardOracle
	// states contains every state of the key in the committed log.
	states []keymodel.State
	// records are those of its history, oldest first.
	records []*loggedChange
	// seenVersion is the version in the latest answer, for compare-and-set.
	seenVersion uint64
}

func (k *key) getState() keymodel.State { return k.states[len(k.states)-1] }

func (k *key) applyWrite(request *command.Command, version uint64) outcome {
	next, result := predictOutcome(k.getState(), request, version)
	k.states = append(k.states, next)
	return result
}

// operation is one read, or one write with all its retries.
type operation struct {
	key     *key
	command command.Command
	body    []byte
	// resentBody, if set, replaces body in the attempts that pass no router. It differs in first_sent_at.
	resentBody []byte

	// The timestamps are zero until the event.
	invokedAt, committedAt, answeredAt int64
	committedOutcome, answeredOutcome  outcome
	// replayedOutcomes are those of the entries of a canceled write, and of the later ones of a rejected Put.
	replayedOutcomes []outcome
	// resolvedOutcomes are those of the entries of a Resolve of the write.
	resolvedOutcomes []string
	isCanceled       bool
	// checkAnswer is set if the key model does not cover the command.
	checkAnswer func(*command.Result)

	attemptCount int
	// attemptBalance is the submitted attempts, less the refused ones and the log entries.
	attemptBalance         int
	isReportedNeverApplied bool
}

// attempt is one Submit.
type attempt struct {
	client    engine.ClientID
	operation *operation
	// body is nil to send that of operation.
	body []byte
	// oldestState is the index in key.states of the last state committed before the Submit.
	oldestState int
	onAnswer    func(*command.Result)
	// onRespond, if set, gets the answer within the iteration, before the checks.
	onRespond func(*command.Result)
	// isRouteProbe marks a router's search for a replica. No caller gets its rows, so the oracle does not check them.
	isRouteProbe bool
	// timeout is the caller's remaining time when the attempt was sent, or 0.
	timeout time.Duration
}

func (c *cluster) takeTimestamp() int64 {
	c.lastTimestamp++
	return c.lastTimestamp
}

// buildEmptyKey returns the target of a command that names only the shard.
func (o *shardOracle) buildEmptyKey() *key {
	return &key{hash: command.HashKey(nil), shard: o, states: []keymodel.State{{}}}
}

// addKey creates a key in the given data shard.
func (c *cluster) addKey(shard *shardOracle) *key {
	added := c.buildKey(fmt.Sprint("k", len(c.keys)), shard)
	c.keys = append(c.keys, added)
	return added
}

func (c *cluster) buildKey(prefix string, shard *shardOracle) *key {
	for suffix := 0; ; suffix++ {
		name := fmt.Appendf(nil, "%s.%d", prefix, suffix)
		if hash := command.HashKey(name); c.clusterMap.FindShard(hash) == shard.id {
			return &key{name: name, hash: hash, shard: shard, states: []keymodel.State{{}}}
		}
	}
}

func (c *cluster) startClients() {
	c.writes = map[command.RequestID]*operation{}
	c.retainedWrites = map[command.RequestID]*retainedWrite{}
	for index := range c.keyCount {
		c.addKey(c.shards[1+index%c.dataShardCount])
	}
	for range c.clientCount {
		c.scheduleOperation()
	}
	c.startRouterClients()
	c.startPaymentClients()
	c.startLedgerClients()
	c.startHistoryClients()
}

// scheduleOperation is one client that sends to any replica, as no router would. It is open loop, so operations overlap while a shard is slow.
func (c *cluster) scheduleOperation() {
	c.schedule(c.drawDuration(2*c.requestInterval), func() {
		if c.areClientsStopped {
			return
		}
		target := c.keys[c.random.IntN(c.keyCount)]
		started, receiver := c.newOperation(target, c.drawCommand(target)), pick(c.random, c.nodes...)
		if leader := c.findLeader(target.shard); leader != nil && started.command.Kind.IsWrite() && c.drawPercent(60) {
			receiver = leader.node
		}
		c.sendWithRetries(started, receiver)
		if started.command.Kind.IsWrite() && c.drawPercent(5) {
			c.schedule(c.drawDuration(pick(c.random, 5*millisecond, 1500*millisecond)), func() { c.sendResolve(started) })
		}
		c.scheduleOperation()
	})
}

func (c *cluster) drawCommand(target *key) command.Command {
	if c.drawPercent(c.readPercent) {
		return command.Command{Kind: command.Get}
	}
	switch kind := pick(c.random, command.Add, command.Add, command.Add, command.Put, command.Put, command.Delete); kind {
	case command.Add:
		return command.Command{
			Kind: kind,
			Add:  command.AddArguments{Create: true, Delta: c.random.Int64N(100) - 40, MaxBalance: command.NoMaxBalance},
		}
	case command.Put:
		return command.Command{
			Kind: kind, Value: strconv.AppendInt(nil, c.random.Int64N(100), 10),
			Condition: command.Condition{ExpectedVersion: target.seenVersion},
		}
	default:
		return command.Command{Kind: kind, Condition: command.Condition{ExpectedVersion: target.seenVersion}}
	}
}

func (c *cluster) readClientClockMs() int64 {
	return startUnixMs + c.now.Milliseconds() + c.clientClockOffsetMs
}

// newOperation gives a write its identity. If request has FlagIdempotencyKey, that is an idempotency key.
func (c *cluster) newOperation(target *key, request command.Command) *operation {
	created := &operation{key: target, command: request, invokedAt: c.takeTimestamp()}
	created.command.Key = target.name
	if request.Kind.IsWrite() {
		created.command.RequestID = command.BuildRequestID(c.readClientClockMs(), 0, uint64(len(c.operations)))
		if request.HasIdempotencyKey() {
			c.setIdempotencyKey(&created.command, target.resolvesWrites())
		} else {
			c.drawIdentity(&created.command, target)
		}
		c.drawMetadata(&created.command, target)
		c.trackIdentity(created)
		c.writes[created.command.RequestID] = created
	}
	created.body = created.command.AppendTo(nil)
	c.operations = append(c.operations, created)
	return created
}

func (c *cluster) sendAttempt(sent *operation, receiver *node, onAnswer func(*command.Result)) {
	if receiver.process != nil {
		receiver.process.submit(&attempt{operation: sent, body: sent.resentBody, onAnswer: onAnswer})
	}
}

// sendWithRetries follows redirects, and resends a write under the same ID after an error, a timeout or a lost reply.
func (c *cluster) sendWithRetries(sent *operation, receiver *node) {
	sent.attemptCount++
	isRetried := false
	retry := func(delay time.Duration, next *node) {
		if !isRetried && sent.attemptCount < maxAttemptCount {
			isRetried = true
			c.schedule(delay, func() {
				if !c.areClientsStopped {
					c.sendWithRetries(sent, next)
				}
			})
		}
	}
	c.sendAttempt(sent, receiver, func(result *command.Result) {
		hinted := c.findNode(result.Leader)
		switch {
		case result.Status == command.StatusRedirect && hinted != nil:
			retry(c.networkLatency, hinted)
		case sent.command.Kind.IsRead() || result.Status == command.StatusExpired:
		case !result.Status.IsDefinite():
			retry(c.drawDuration(100*millisecond), pick(c.random, c.nodes...))
		case c.drawPercent(10):
			retry(c.drawDuration(1500*millisecond), pick(c.random, c.nodes...))
		}
	})
	if sent.command.Kind.IsWrite() {
		c.schedule(pick(c.random, 20*millisecond, 500*millisecond, 500*millisecond), func() {
			if sent.answeredAt == 0 {
				retry(0, pick(c.random, c.nodes...))
			}
		})
	}
}
