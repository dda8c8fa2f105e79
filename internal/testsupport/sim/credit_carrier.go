package sim

// Credits and payment steps take the production channel in the frames of peers, and the embedded router when the
// channel passes them on. The channel may complete a credit only with an answer that a node has given to that credit.

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/creditchannel"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/router/core"
)

// otherCellSeedInterval selects the seeds in which the router has every credit, as it has between cells.
const otherCellSeedInterval = 11

// creditCarrier implements engine.CreditCarrier and creditchannel.Host, as its namesake in package node does.
type creditCarrier struct {
	process *process
	channel *creditchannel.Channel[*sentCredit]
	// results and stepResults wait until the engine can take them.
	results     []engine.CreditResult
	stepResults []func()
	// clients has the engine's ID for each node that has sent a credit.
	clients map[quorum.NodeID]engine.ClientID
}

// sentCredit is a credit, a probe or a payment step.
type sentCredit struct {
	// body is the encoded command, which lacks a step's source.
	body   string
	source quorum.ShardID
	// completeByChannel runs within an iteration, and completeByRouter between two.
	completeByChannel, completeByRouter core.Callback
}

// creditAnswer is what a node has answered to a request of the channel.
type creditAnswer struct {
	body   string
	status command.Status
	reason command.Reason
}

func newCreditCarrier(p *process) *creditCarrier {
	carrier := &creditCarrier{process: p, clients: map[quorum.NodeID]engine.ClientID{}}
	carrier.channel = creditchannel.New(carrier, p.bootID)
	return carrier
}

// SendCredit implements engine.Host.
func (p *process) SendCredit(destination quorum.ShardID, credit *command.Command) {
	c, delivery := p.cluster, credit.Credit.Delivery
	p.chargeCPU(c.costs.request, 1)
	request := *credit
	request.Key = slices.Clone(credit.Key)
	// The oracle learns of a commit at the end of the iteration.
	c.schedule(0, func() { c.registerCredit(destination, request) })
	sent := &sentCredit{body: string(credit.AppendTo(nil)), source: delivery.Peer}
	sent.completeByChannel = func(result *command.Result) {
		p.credits.results = append(p.credits.results, shard.BuildCreditResult(destination, delivery, result))
	}
	sent.completeByRouter = func(result *command.Result) {
		if !result.Status.IsDefinite() {
			c.count("credit failed")
		}
		final := shard.BuildCreditResult(destination, delivery, result)
		p.post(func() { p.engine.CompleteCredit(final) })
	}
	switch {
	case c.areCreditsRefused:
		c.schedule(0, func() { sent.completeByRouter(&command.Result{Status: command.StatusUnavailable}) })
	case credit.Kind == command.Credit && p.clusterMap != nil && p.clusterMap.Supports(protocol.Version6):
		p.credits.channel.SendCredit(destination, credit, sent, p.readClock().Monotonic)
	default:
		p.credits.submitToRouter(destination, credit, sent, nil)
	}
}

func (c *cluster) registerCredit(destination quorum.ShardID, request command.Command) {
	switch {
	case c.ledgerInterval > 0 && !c.isOracleOff:
		c.registerInternalRequest(destination, request)
	case request.Kind == command.Get:
		c.count("destination probed")
	case !c.isOracleOff:
		c.expectCredit(destination, request)
	}
}

// SendByRouter implements creditchannel.Host.
func (k *creditCarrier) SendByRouter(destination quorum.ShardID, credit *command.Command, sent *sentCredit, claim *creditchannel.Claim) {
	if claim != nil {
		k.process.cluster.count("channel: overdue credit passed to the router")
	} else {
		k.process.cluster.count("channel: other credit passed to the router")
	}
	k.submitToRouter(destination, credit, sent, claim)
}

func (k *creditCarrier) submitToRouter(destination quorum.ShardID, credit *command.Command, sent *sentCredit, claim *creditchannel.Claim) {
	body := credit.AppendTo(nil)
	if string(body) != sent.body {
		failf("%s passes %x to its router for the credit %x", k.process.name, body, sent.body)
	}
	var request command.Command
	requireNoError("decode a credit", request.Decode(body))
	request.Credit.Delivery.Peer = sent.source
	r := k.process.getEmbeddedRouter()
	options := core.Options{Timeout: cmp.Or(k.process.cluster.routedCreditTimeout, creditTimeout), CanRelay: true, IsOverdue: claim != nil}
	complete := func(result *command.Result) {
		if claim.TryAcquire() {
			sent.completeByRouter(result)
		}
	}
	r.schedule(0, func() { r.core.Submit(destination, &request, options, r.readClock(), complete) })
}

// CompleteCredit implements creditchannel.Host.
func (k *creditCarrier) CompleteCredit(_ quorum.ShardID, sent *sentCredit, result *command.Result) {
	c := k.process.cluster
	if !c.isOracleOff && !c.creditAnswers[creditAnswer{sent.body, result.Status, result.Reason}] {
		failf("%s completes the credit %x with %v (%v), which no node has answered to it", k.process.name, sent.body, result.Status, result.Reason)
	}
	if command.PeekKind([]byte(sent.body)) == command.Credit {
		c.count("channel: credit completed")
	} else {
		c.count("channel: payment step completed")
	}
	sent.completeByChannel(result)
}

// FindLeader implements creditchannel.Host.
func (k *creditCarrier) FindLeader(id quorum.ShardID) quorum.NodeID {
	return k.process.engine.FindLeader(id)
}

// IsResponsivePeer implements creditchannel.Host.
func (k *creditCarrier) IsResponsivePeer(node quorum.NodeID) bool {
	return !k.process.cluster.routesAllCredits && k.process.engine.IsResponsivePeer(node)
}

// GetRoundTrip implements engine.CreditCarrier.
func (k *creditCarrier) GetRoundTrip(destination quorum.ShardID) time.Duration {
	if k.process.router == nil {
		return 0
	}
	return k.process.router.core.GetRoundTrip(destination)
}

// SendCreditMessages implements engine.CreditCarrier.
func (k *creditCarrier) SendCreditMessages() {
	p := k.process
	k.channel.TakeMessages(func(to quorum.NodeID, kind replica.MessageKind, payload []byte) {
		switch {
		case to != p.id:
			p.engine.SendCreditMessage(to, kind, payload)
		case kind == creditchannel.ResponseMessage:
			requireNoError("receive the node's own answers", k.ReceiveCreditMessage(to, kind, payload))
		default:
			p.cluster.count("channel: request to the node itself")
			owned := slices.Clone(payload)
			// This follows registerCredit, and precedes the next iteration.
			p.cluster.schedule(0, func() { requireNoError("receive the node's own credits", k.receiveRequests(to, owned)) })
		}
	})
}

// ReceiveCreditMessage implements engine.CreditCarrier.
func (k *creditCarrier) ReceiveCreditMessage(from quorum.NodeID, kind replica.MessageKind, payload []byte) error {
	if kind == creditchannel.ResponseMessage {
		return k.channel.ReceiveResponses(from, payload, k.process.readClock().Monotonic)
	}
	k.process.cluster.count("channel: request in a peer's frame")
	return k.receiveRequests(from, slices.Clone(payload))
}

// receiveRequests retains payload.
func (k *creditCarrier) receiveRequests(from quorum.NodeID, payload []byte) error {
	p, c := k.process, k.process.cluster
	if k.clients[from] == 0 {
		c.lastRouterID++
		k.clients[from] = c.lastRouterID
	}
	for reader := codec.NewReader(payload); reader.Len() > 0; {
		var request command.SessionRequest
		if err := request.Decode(&reader); err != nil {
			return err
		}
		c.nodeRequestCount++
		sent := c.findRoutedOperation(request.Shard, request.Body)
		if sent.key.shard.id != request.Shard {
			failf("%s receives a credit for shard %d whose key is in shard %d", p.name, request.Shard, sent.key.shard.id)
		}
		respond := func(result *command.Result) {
			if !c.isOracleOff {
				c.creditAnswers[creditAnswer{string(request.Body), result.Status, result.Reason}] = true
			}
			k.channel.AddResponse(from, request.ID, result, p.readClock().Monotonic)
		}
		p.submit(&attempt{operation: sent, client: k.clients[from], onRespond: respond, onAnswer: func(*command.Result) {}})
	}
	return nil
}

// drainResults follows the frames of an iteration.
func (k *creditCarrier) drainResults() {
	k.process.engine.CompleteCredits(k.results)
	k.results = k.results[:0]
	for _, complete := range k.stepResults {
		complete()
	}
	k.stepResults = k.stepResults[:0]
}

// runTimers follows the engine's Flush, and returns the time on the engine's clock at which the credits need an iteration.
func (k *creditCarrier) runTimers() time.Duration {
	now := k.process.readClock().Monotonic
	dueAt := k.channel.RunTimers(now)
	if len(k.results)+len(k.stepResults) > 0 {
		return now
	}
	return dueAt
}
