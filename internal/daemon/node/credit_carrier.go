package node

import (
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/creditchannel"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
)

// creditCarrier implements engine.CreditCarrier and creditchannel.Host. It belongs to the event loop.
type creditCarrier struct {
	loop    *eventLoop
	channel *creditchannel.Channel[carriedTag]
	// results are the channel's, until the engine can take them.
	results     []engine.CreditResult
	stepResults []coordinator.StepResult
	// senders has each node that has sent a credit.
	senders map[quorum.NodeID]*creditSender
	// These are reused for each message.
	decoded  command.Command
	requests []clientRequest
	bodies   []byte
}

// carriedTag has delivery for a credit or a probe, and step, whose Source is never 0, for the step of another payment.
type carriedTag struct {
	delivery command.Delivery
	step     coordinator.Tag
}

// creditSender is to a peer's credits what a session is to a client's requests.
type creditSender struct {
	id     quorum.NodeID
	client engine.ClientID
}

func (s *creditSender) deliverResult(loop *eventLoop, target replyTarget, result *command.Result) {
	loop.credits.channel.AddResponse(s.id, target.id, result, loop.iterationTime)
}

func newCreditCarrier(loop *eventLoop) *creditCarrier {
	carrier := &creditCarrier{loop: loop, senders: map[quorum.NodeID]*creditSender{}}
	carrier.channel = creditchannel.New(carrier, loop.node.bootID)
	return carrier
}

// SendCredit implements engine.Host.
func (l *eventLoop) SendCredit(destination quorum.ShardID, credit *command.Command) {
	clusterMap := l.node.ClusterMap()
	tag := carriedTag{delivery: credit.Credit.Delivery}
	if credit.Kind == command.Credit && clusterMap != nil && clusterMap.Supports(protocol.Version6) {
		l.credits.channel.SendCredit(destination, credit, tag, l.iterationTime)
	} else {
		l.credits.SendByRouter(destination, credit, tag, nil)
	}
}

// SendPaymentStep implements engine.Host. Only a shard at protocol version 6 has steps.
func (l *eventLoop) SendPaymentStep(tag coordinator.Tag, step *command.Command) {
	l.credits.channel.SendCredit(tag.Destination, step, carriedTag{step: tag}, l.iterationTime)
}

// SendByRouter gives a credit a client's default timeout, so a shard that serves clients also takes credits.
func (c *creditCarrier) SendByRouter(destination quorum.ShardID, credit *command.Command, tag carriedTag, claim *creditchannel.Claim) {
	if tag.step.Source != 0 {
		c.sendStepByRouter(tag.step, credit, claim)
		return
	}
	delivery := tag.delivery
	inbox := c.loop.node.inbox
	c.loop.node.router.SubmitCredit(destination, credit, claim != nil, func(result *command.Result) {
		if claim.TryAcquire() && inbox.credits.addResult(shard.BuildCreditResult(destination, delivery, result)) {
			inbox.pushCall(func(target *engine.Engine) { inbox.credits.drainResults(target.CompleteCredit) })
		}
	})
}

func (c *creditCarrier) sendStepByRouter(tag coordinator.Tag, step *command.Command, claim *creditchannel.Claim) {
	inbox := c.loop.node.inbox
	step.Credit.Delivery.Peer = tag.Source // it is not encoded, and the router selects its relays by it
	c.loop.node.router.SubmitCredit(tag.Destination, step, claim != nil, func(result *command.Result) {
		if claim.TryAcquire() && inbox.steps.addResult(coordinator.BuildStepResult(tag, result)) {
			inbox.pushCall(func(target *engine.Engine) { inbox.steps.drainResults(target.CompletePaymentStep) })
		}
	})
}

func (c *creditCarrier) CompleteCredit(destination quorum.ShardID, tag carriedTag, result *command.Result) {
	if tag.step.Source != 0 {
		c.stepResults = append(c.stepResults, coordinator.BuildStepResult(tag.step, result))
	} else {
		c.results = append(c.results, shard.BuildCreditResult(destination, tag.delivery, result))
	}
}

func (c *creditCarrier) FindLeader(id quorum.ShardID) quorum.NodeID {
	return c.loop.engine.FindLeader(id)
}

func (c *creditCarrier) IsResponsivePeer(node quorum.NodeID) bool {
	return c.loop.engine.IsResponsivePeer(node)
}

func (c *creditCarrier) GetRoundTrip(destination quorum.ShardID) time.Duration {
	return c.loop.node.router.GetRoundTrip(destination)
}

func (c *creditCarrier) SendCreditMessages() {
	c.channel.TakeMessages(func(to quorum.NodeID, kind replica.MessageKind, payload []byte) {
		if to == c.loop.node.id {
			_ = c.ReceiveCreditMessage(to, kind, payload) // this process has encoded it
		} else {
			c.loop.engine.SendCreditMessage(to, kind, payload)
		}
	})
}

func (c *creditCarrier) ReceiveCreditMessage(from quorum.NodeID, kind replica.MessageKind, payload []byte) error {
	if kind == creditchannel.ResponseMessage {
		return c.channel.ReceiveResponses(from, payload, c.loop.iterationTime)
	}
	return c.receiveRequests(from, payload)
}

// receiveRequests gives credits the checks, the queue and the metrics of a session's requests.
func (c *creditCarrier) receiveRequests(from quorum.NodeID, payload []byte) error {
	node := c.loop.node
	sender := c.senders[from]
	if sender == nil {
		sender = &creditSender{from, engine.ClientID(node.sessionCount.Add(1))}
		c.senders[from] = sender
	}
	clusterMap := node.ClusterMap()
	c.requests = c.requests[:0]
	c.bodies = c.bodies[:0]
	var request command.SessionRequest
	for reader := codec.NewReader(payload); reader.Len() > 0; {
		if request.Decode(&reader) != nil || !command.PeekKind(request.Body).IsBegunWork() {
			return codec.ErrMalformed
		}
		checked, refusal := checkRequest(&request, &c.decoded, AccessAdmin, clusterMap)
		if refusal != nil {
			c.channel.AddResponse(from, request.ID, refusal, c.loop.iterationTime)
			continue
		}
		checked.responder = sender
		checked.client = sender.client
		c.requests = append(c.requests, checked)
		c.bodies = append(c.bodies, request.Body...)
	}
	if !node.inbox.requests.pushRequests(c.requests, c.bodies) {
		for index := range c.requests {
			c.channel.AddResponse(from, c.requests[index].id, overloadResult, c.loop.iterationTime)
		}
		node.traffic.overloadRefusals.Add(uint64(len(c.requests)))
	}
	return nil
}

// drainResults follows the frames of an iteration.
func (c *creditCarrier) drainResults() {
	c.loop.engine.CompleteCredits(c.results)
	c.results = c.results[:0]
	for _, result := range c.stepResults {
		c.loop.engine.CompletePaymentStep(result)
	}
	c.stepResults = c.stepResults[:0]
}

// runTimers follows the engine's Flush, and returns the time at which the credits need another iteration.
func (c *creditCarrier) runTimers() time.Duration {
	dueAt := c.channel.RunTimers(c.loop.iterationTime)
	if len(c.results)+len(c.stepResults) > 0 { // the node's own shards have answered
		return c.loop.iterationTime
	}
	return dueAt
}
