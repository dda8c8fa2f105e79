package sim

// Each node's answer is checked in answers.go. These clients check what the router makes of them:
//   - A call ends once, by its deadline, and a definite result is that of its own operation.
//   - A write that is reported as never applied is not committed, then or later.
//   - A read is never reported as unknown.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router/core"
)

type routerWorkload struct {
	routers      []*routerHost
	routerLinks  []*routerLink
	lastRouterID engine.ClientID
	// routedWrites contains the routers' writes by their encoded command.
	routedWrites map[string]*operation
	// creditAnswers has every answer to a request of a credit channel.
	creditAnswers map[creditAnswer]bool
	// These count the attempts that have arrived from clients and from nodes.
	clientRequestCount, nodeRequestCount int
}

func (c *cluster) startRouterClients() {
	c.routedWrites = map[string]*operation{}
	c.creditAnswers = map[creditAnswer]bool{}
	for range c.routerCount {
		c.routers = append(c.routers, c.newRouter(pick(c.random, c.nodes...), nil, pick(c.random, 300*millisecond, time.Minute)))
		c.scheduleRoutedOperation(c.routers[len(c.routers)-1])
	}
}

func (c *cluster) scheduleRoutedOperation(r *routerHost) {
	c.schedule(c.drawDuration(2*c.requestInterval), func() {
		if !c.areClientsStopped {
			target := c.keys[c.random.IntN(c.keyCount)]
			c.callWithResends(r, c.newOperation(target, c.drawCommand(target)))
			if c.drawPercent(10) {
				for range 4 {
					c.startUpdate(r, target, command.TurnTry)
				}
			}
			c.scheduleRoutedOperation(r)
		}
	})
}

// callWithResends resends most unknown writes under the same ID, resolves the other failed ones, and cancels some calls.
func (c *cluster) callWithResends(r *routerHost, called *operation) {
	timeout := pick(c.random, 30*millisecond, 300*millisecond, 2*time.Second)
	handle := c.callRouter(r, called, timeout, func(result *command.Result) {
		if result.Status == command.StatusUnknown && !c.areClientsStopped && c.drawPercent(70) {
			c.count("router: unknown write resent")
			c.schedule(c.drawDuration(100*millisecond), func() { c.callWithResends(r, called) })
		} else if !result.Status.IsDefinite() && c.writes[called.command.RequestID] == called {
			c.sendResolve(called)
		}
	})
	if c.drawPercent(5) {
		c.schedule(c.drawDuration(20*millisecond), func() { r.core.Abort(handle, "canceled") })
	}
}

// callRouter makes one call, and passes its result to onResult after checking it.
func (c *cluster) callRouter(r *routerHost, called *operation, timeout time.Duration, onResult core.Callback) core.Handle {
	isRead, oldestState, deadline, isDone := called.command.Kind.IsRead(), len(called.key.states)-1, c.now+timeout, false
	if !isRead {
		c.routedWrites[string(called.body)] = called
		annotated := called.command // as the router sends it from protocol version 5
		annotated.AnnotateIdentity()
		c.routedWrites[string(annotated.AppendTo(nil))] = called
	}
	return r.submit(called.key.shard.id, &called.command, timeout, func(result *command.Result) {
		c.count(routerCountNames[result.Status])
		c.tracef("the router at %s ends %v %s #%d: %v %s", r.home.name, called.command.Kind, called.key.name, called.invokedAt, result.Status, result.Message)
		switch status := result.Status; {
		case isDone || c.now > deadline+core.TickInterval:
			failf("the router ended call #%d twice, or after its deadline %v", called.invokedAt, deadline)
		case status.IsDefinite():
			c.checkDefiniteAnswer("the router", called, oldestState, result)
		case status == command.StatusReused && hasOtherArguments(&called.command):
		case status == command.StatusRedirect || status == command.StatusReused || isRead && status == command.StatusUnknown:
			failf("the router ended %v #%d with status %v", called.command.Kind, called.invokedAt, status)
		case !isRead && status != command.StatusUnknown && status != command.StatusExpired:
			c.count("router: write reported as never applied")
			called.isReportedNeverApplied = true
			called.checkNeverApplied()
		}
		isDone = true
		onResult(result)
	})
}

var routerCountNames = buildStatusCountNames("router: ")

func (o *operation) checkNeverApplied() {
	if o.isReportedNeverApplied && o.committedAt != 0 {
		failf("request %v is committed, but the router reported that it never takes effect", o.command.RequestID)
	}
}

// findRoutedOperation returns the operation of a request that reached a node. Reads have no identity, so each attempt is a new one.
func (c *cluster) findRoutedOperation(shard quorum.ShardID, body []byte) *operation {
	if write := c.routedWrites[string(body)]; write != nil {
		return write
	}
	var request command.Command
	requireNoError("decode a routed command", request.Decode(body))
	if c.isOracleOff {
		hash := command.HashKey(request.Key)
		// The key of a step need not be in its destination.
		if !request.Kind.IsPaymentStep() {
			shard = c.clusterMap.FindShard(hash)
		}
		return &operation{key: &key{hash: hash, shard: c.shards[shard]}, command: request, body: body}
	}
	if !request.Kind.IsRead() {
		failf("a router sent %v %v, which no client submitted", request.Kind, request.RequestID)
	}
	return c.newOperation(c.keys[slices.IndexFunc(c.keys, func(k *key) bool { return string(k.name) == string(request.Key) })], request)
}

// startRouterLivenessCheck repeats request through r until it has a definite result.
func (c *cluster) startRouterLivenessCheck(r *routerHost, target *key, request command.Command) (isDone *bool) {
	isDone = new(bool)
	var call func()
	call = func() {
		c.callRouter(r, c.newOperation(target, request), time.Second, func(result *command.Result) {
			if *isDone = result.Status.IsDefinite(); !*isDone {
				c.schedule(livenessRetryInterval, call)
			}
		})
	}
	call()
	return isDone
}

func (c *cluster) hasRoutedOperations() bool {
	return slices.ContainsFunc(c.routers, func(r *routerHost) bool { return r.core.CountInFlight() != 0 })
}
