package sim

// The oracle digests a store after every entry, which is too slow for thousands of operations per second.
// These clients run without it. They check that no read is stale, and that the final balances add up.

import (
	"fmt"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/core"
)

// Pattern is a distribution of operations over keys.
type Pattern string

// Spread is 80% Gets and 20% Adds on all accounts. The others involve the first account in every operation.
const (
	Spread         Pattern = "spread"
	OneKey         Pattern = "one-key"
	FromOneAccount Pattern = "from-one"
	ToOneAccount   Pattern = "to-one"
)

// These are between random accounts. A hold is followed by its capture, and a payment has two legs.
const (
	SpreadTransfers Pattern = "transfers"
	SpreadHolds     Pattern = "holds"
	SpreadPayments  Pattern = "payments"
)

// Patterns and LimitPatterns together list every Pattern. The latter are those of RunLimit.
var (
	Patterns      = []Pattern{Spread, OneKey, FromOneAccount, ToOneAccount}
	LimitPatterns = []Pattern{Spread, SpreadTransfers, SpreadHolds, SpreadPayments}
)

const (
	accountsPerGroup = 200
	initialBalance   = 1_000_000_000
	// settleTimeout is the timeout of the calls that are not measured.
	settleTimeout = 10 * time.Second
)

type account struct {
	name []byte
	// balance follows from the acknowledged writes, and version is the highest in any answer.
	balance int64
	version uint64
}

// loadGroup is a set of routers with accounts of their own.
type loadGroup struct {
	cluster            *cluster
	pattern            Pattern
	timeout            time.Duration
	routers            []*routerHost
	accounts           []*account
	calls              []call
	hasIdempotencyKeys bool
	// unknownWrites are resent after the load, so that the resends do not add to it.
	unknownWrites []*loadOperation
	inFlightCount int
}

// call is a finished operation.
type call struct {
	startedAt, endedAt time.Duration
	status             command.Status
}

type loadOperation struct {
	command.Command
	target, destination *account
	// secondDestination is that of a payment's second leg. Each leg has the amount 1.
	secondDestination *account
}

// newLoadGroup returns once the accounts exist.
func (c *cluster) newLoadGroup(name string, pattern Pattern, routerCount int, timeout time.Duration) *loadGroup {
	g := &loadGroup{cluster: c, pattern: pattern, timeout: timeout}
	for index := range routerCount {
		g.routers = append(g.routers, c.newRouter(c.nodes[index%len(c.nodes)], nil, time.Minute))
	}
	g.createAccounts(name, accountsPerGroup)
	return g
}

func (g *loadGroup) createAccounts(prefix string, count int) {
	var deposits []*loadOperation
	for index := range count {
		created := &account{name: fmt.Appendf(nil, "%s/%d", prefix, index)}
		g.accounts = append(g.accounts, created)
		deposits = append(deposits, g.buildAdd(created, initialBalance))
	}
	g.settleOperations(deposits)
}

func (g *loadGroup) buildWrite(request command.Command, target, destination *account) *loadOperation {
	request.Key, request.RequestID = target.name, command.BuildRequestID(g.cluster.readClientClockMs(), 0, uint64(g.cluster.takeTimestamp()))
	if g.hasIdempotencyKeys {
		request.FirstSentMs = g.cluster.readClientClockMs()
		requireNoError("set an idempotency key", request.SetIdempotencyKey(request.RequestID.String()))
	}
	return &loadOperation{Command: request, target: target, destination: destination}
}

func (g *loadGroup) buildAdd(target *account, delta int64) *loadOperation {
	return g.buildWrite(command.Command{
		Kind: command.Add,
		Add:  command.AddArguments{Create: true, Delta: delta, MaxBalance: command.NoMaxBalance},
	}, target, nil)
}

func (g *loadGroup) buildTransfer(source, destination *account) *loadOperation {
	return g.buildWrite(command.Command{
		Kind:     command.Transfer,
		Transfer: command.TransferArguments{Destination: destination.name, Amount: 1},
	}, source, destination)
}

func buildGet(target *account) *loadOperation {
	return &loadOperation{Command: command.Command{Kind: command.Get, Key: target.name}, target: target}
}

// drawPayment returns a transfer, a hold or a payment between distinct accounts.
func (g *loadGroup) drawPayment() *loadOperation {
	random, count := g.cluster.random, len(g.accounts)
	sourceIndex := random.IntN(count)
	drawPayee := func() *account { return g.accounts[(sourceIndex+1+random.IntN(count-1))%count] }
	drawn := g.buildTransfer(g.accounts[sourceIndex], drawPayee())
	switch g.pattern {
	case SpreadHolds:
		drawn.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	case SpreadPayments:
		drawn.secondDestination = drawPayee()
		requireNoError("set the legs", drawn.SetLegs([]command.Leg{
			{From: drawn.Key, To: drawn.destination.name, Amount: 1}, {From: drawn.Key, To: drawn.secondDestination.name, Amount: 1},
		}))
	}
	return drawn
}

func (o *loadOperation) isHold() bool {
	return o.Kind == command.Transfer && o.Transfer.HoldTimeoutMs != 0
}

// applyPayment changes the expected balances after a successful Transfer or Capture. An open hold has only debited its source.
func (o *loadOperation) applyPayment() {
	switch {
	case o.secondDestination != nil:
		o.target.balance -= 2
		o.destination.balance++
		o.secondDestination.balance++
	case o.isHold():
		o.target.balance -= o.Transfer.Amount
	case o.Kind == command.Capture:
		o.destination.balance += o.Transfer.Amount
	default:
		o.target.balance -= o.Transfer.Amount
		o.destination.balance += o.Transfer.Amount
	}
}

func (g *loadGroup) drawOperation() *loadOperation {
	if g.pattern == SpreadTransfers || g.pattern == SpreadHolds || g.pattern == SpreadPayments {
		return g.drawPayment()
	}
	hot, other := g.accounts[0], pick(g.cluster.random, g.accounts[1:]...)
	switch {
	case g.pattern == OneKey:
		return g.buildAdd(hot, 1)
	case g.pattern == FromOneAccount:
		return g.buildTransfer(hot, other)
	case g.pattern == ToOneAccount:
		return g.buildTransfer(other, hot)
	case g.cluster.drawPercent(20):
		return g.buildAdd(other, 1)
	}
	return buildGet(other)
}

// submit makes one call. Every definite result must be a success.
func (g *loadGroup) submit(sent *loadOperation, timeout time.Duration, onResult core.Callback) {
	c, target := g.cluster, sent.target
	minVersion := target.version
	g.inFlightCount++
	pick(c.random, g.routers...).submit(c.clusterMap.FindShard(command.HashKey(sent.Key)), &sent.Command, timeout, func(result *command.Result) {
		g.inFlightCount--
		switch {
		case !result.Status.IsDefinite():
		case result.Status != command.StatusOK || sent.Kind == command.Get && result.Version < minVersion:
			failf("%v of %s gave %v with version %d; expected a success with at least %d", sent.Kind, target.name, result.Status, result.Version, minVersion)
		case sent.Kind == command.Transfer || sent.Kind == command.Capture:
			sent.applyPayment()
		default:
			target.balance, target.version = target.balance+sent.Add.Delta, max(target.version, result.Version)
		}
		onResult(result)
	})
}

func (g *loadGroup) startCall(onEnd func()) {
	g.continueCall(g.drawOperation(), g.cluster.now, onEnd)
}

// continueCall records a hold and its capture as one call. Each has its own timeout.
func (g *loadGroup) continueCall(sent *loadOperation, startedAt time.Duration, onEnd func()) {
	g.submit(sent, g.timeout, func(result *command.Result) {
		if result.Status == command.StatusOK && sent.isHold() {
			capture := *sent
			capture.Kind = command.Capture
			g.continueCall(&capture, startedAt, onEnd)
			return
		}
		g.calls = append(g.calls, call{startedAt, g.cluster.now, result.Status})
		if result.Status == command.StatusUnknown {
			g.unknownWrites = append(g.unknownWrites, sent)
		}
		onEnd()
	})
}

// startOpenLoop starts calls as a Poisson process, for duration from now.
func (g *loadGroup) startOpenLoop(rate float64, duration time.Duration) {
	g.cluster.startPoissonProcess(rate, duration, func() { g.startCall(func() {}) })
}

func (c *cluster) startPoissonProcess(rate float64, duration time.Duration, startCall func()) {
	endAt := c.now + duration
	var scheduleCall func()
	scheduleCall = func() {
		if delay := time.Duration(c.random.ExpFloat64() * float64(time.Second) / rate); c.now+delay < endAt {
			c.schedule(delay, func() { startCall(); scheduleCall() })
		}
	}
	scheduleCall()
}

// startClosedLoop keeps concurrency calls in flight for duration from now.
func (g *loadGroup) startClosedLoop(concurrency int, duration time.Duration) {
	c, endAt := g.cluster, g.cluster.now+duration
	var scheduleCall func()
	scheduleCall = func() {
		if c.now < endAt {
			c.schedule(c.drawDuration(millisecond), func() { g.startCall(scheduleCall) })
		}
	}
	for range concurrency {
		scheduleCall()
	}
}

// settleOperations repeats each operation until it succeeds, with few enough in flight to overload nothing.
func (g *loadGroup) settleOperations(operations []*loadOperation) {
	const concurrency = 64
	c, remainingCount := g.cluster, len(operations)
	var sendNext func()
	var send func(*loadOperation)
	send = func(sent *loadOperation) {
		g.submit(sent, settleTimeout, func(result *command.Result) {
			if !result.Status.IsDefinite() {
				c.schedule(livenessRetryInterval, func() { send(sent) })
				return
			}
			if sent.Kind == command.Get && string(result.Value) != strconv.FormatInt(sent.target.balance, 10) {
				failf("%s has the balance %s, expected %d", sent.target.name, result.Value, sent.target.balance)
			}
			remainingCount--
			sendNext()
		})
	}
	sendNext = func() {
		if len(operations) > 0 {
			next := operations[0]
			operations = operations[1:]
			send(next)
		}
	}
	for range concurrency {
		sendNext()
	}
	for remainingCount > 0 {
		previousCount := remainingCount
		c.runUntil(2*progressTimeout, func() string {
			if remainingCount == previousCount {
				return fmt.Sprintf("%d operations have no definite result", remainingCount)
			}
			return ""
		})
	}
}

// verifyBalances waits for the calls in flight, settles the unknown writes and reads every account.
func (g *loadGroup) verifyBalances() {
	for g.inFlightCount > 0 {
		g.cluster.runFor(pollInterval)
	}
	g.settleOperations(g.unknownWrites)
	var reads []*loadOperation
	for _, checked := range g.accounts {
		reads = append(reads, buildGet(checked))
	}
	g.settleOperations(reads)
}
