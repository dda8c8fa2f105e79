package sim

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/daemon/storage"
)

// process is one boot of a node. It drives the engine and implements engine.Host.
type process struct {
	*node
	engine            *engine.Engine
	options           engine.Options
	store             storage.Store
	bootID            uint64
	clusterMap        *placement.Map
	startedAt, wakeAt time.Duration

	// calls and frames wait for the next iteration, and answers for the invariant checks that follow it.
	calls   []func()
	frames  []*frame
	answers []answer
	// attempts is indexed by ticket minus one; an answered attempt is nil.
	attempts       []*attempt
	unreadAttempts []*attempt

	// router is the embedded router, which the first relay or credit creates.
	router  *routerHost
	credits *creditCarrier

	diskState
	cpuState
	isFetchingMap bool
	replicas      []observedReplica
	// activeShards and sampledShardIndex are the state of observeActiveReplicas.
	activeShards      []quorum.ShardID
	sampledShardIndex int
	// commitIndexesAtBoot contains the end of each shard's committed log when the process started.
	commitIndexesAtBoot []uint64
	receivedVotes       map[ballotID]nodeSet
}

type answer struct {
	attempt *attempt
	result  command.Result
}

func (p *process) isAlive() bool { return p.process == p }

func (p *process) readClock() engine.Time {
	now := p.cluster.now
	return engine.Time{Monotonic: now - p.startedAt + 1, UnixMs: startUnixMs + now.Milliseconds() + p.clockOffsetMs}
}

func (p *process) wake() {
	p.wakeAt = min(p.wakeAt, max(p.cluster.now+p.cluster.wakeLatency, p.iterationAt+p.getPacing().Iteration))
}

// post runs call in the next iteration, if there is one.
func (p *process) post(call func()) {
	p.calls = append(p.calls, call)
	p.wake()
}

// postAfter is post after delay. It may be called within an iteration.
func (p *process) postAfter(delay time.Duration, call func()) {
	p.cluster.schedule(delay, func() { p.post(call) })
}

// StartApplyJob runs a job at once, or leaves it to the engine, as a starved thread would.
func (p *process) StartApplyJob(job *shard.ApplyJob) {
	if p.cluster.random.IntN(2) == 0 {
		job.Run()
	}
}

func (p *process) runIteration() {
	c, startedCount := p.cluster, p.engine.CountStartedRequests()
	p.engine.SetTime(p.readClock())
	for _, call := range p.calls {
		call()
	}
	p.chargeCPU(c.costs.iteration, 1)
	for _, received := range p.frames {
		if p.isIterating {
			p.chargeCPU(c.costs.receivedFrame, 1)
			messages := c.inspector.DecodeMessages(received.data)
			p.chargeCPU(c.costs.message, len(messages))
			for index := 0; c.samplesReplicas && index < len(messages); index++ {
				p.activeShards = append(p.activeShards, messages[index].Shard)
			}
		}
		requireNoError("receive a frame", p.engine.ReceiveFrame(received.from.id, received.data))
		c.freeFrames = append(c.freeFrames, received)
	}
	p.credits.drainResults()
	p.readAttempts()
	p.calls, p.frames = p.calls[:0], p.frames[:0]
	dueAt := p.engine.Flush()
	deadline := p.startedAt + min(dueAt, p.credits.runTimers())
	if len(p.unreadAttempts) > 0 {
		deadline = min(deadline, p.roundAt+p.getPacing().Round)
	}
	p.iterationAt, p.wakeAt = c.now, max(deadline, c.now+max(p.getPacing().Iteration, time.Microsecond))
	p.chargeCPU(c.costs.request, int(p.engine.CountStartedRequests()-startedCount))
	p.observeReplicas()
}

// finishIteration emits the effects of runIteration.
func (p *process) finishIteration() {
	c := p.cluster
	for _, output := range p.outputs {
		output()
	}
	p.outputs = p.outputs[:0]
	p.startAppend()
	for index := range p.answers {
		c.handleAnswer(p, p.answers[index].attempt, &p.answers[index].result)
	}
	p.answers = p.answers[:0]
}

func (p *process) submit(submitted *attempt) {
	p.unreadAttempts = append(p.unreadAttempts, submitted)
	p.wake()
}

// readAttempts reads little from each client while the engine has a backlog, as package node does.
func (p *process) readAttempts() {
	if len(p.unreadAttempts) == 0 || p.cluster.now < p.roundAt+p.getPacing().Round {
		return
	}
	p.roundAt = p.cluster.now
	hasBacklog, readCounts := p.engine.HasBacklog(), map[engine.ClientID]int{}
	p.unreadAttempts = slices.DeleteFunc(p.unreadAttempts, func(submitted *attempt) bool {
		if readCounts[submitted.client]++; hasBacklog && readCounts[submitted.client] > max(p.cluster.options.MaxIterationWeight/2, 1) {
			return false
		}
		p.attempts = append(p.attempts, submitted)
		p.chargeCPU(p.cluster.costs.receivedRequest, 1)
		submitted.noteSubmission()
		request := submitted.operation
		body := request.body
		if submitted.body != nil {
			body = submitted.body
		}
		if p.refuseNewerCommand(engine.Ticket(len(p.attempts)), body) {
			return true
		}
		var deadline time.Duration
		if submitted.timeout != 0 {
			deadline = p.readClock().Monotonic + submitted.timeout
		}
		p.engine.Submit(engine.Request{
			Ticket: engine.Ticket(len(p.attempts)), Client: submitted.client, Shard: request.key.shard.id, KeyHash: request.key.hash, Deadline: deadline, Body: body,
		})
		return true
	})
}

// Respond implements engine.Host.
func (p *process) Respond(ticket engine.Ticket, result *command.Result) {
	answered := p.attempts[ticket-1]
	if answered == nil {
		failf("%s answered ticket %d twice, the second time with %v", p.name, ticket, result.Status)
	}
	p.attempts[ticket-1] = nil
	p.chargeCPU(p.cluster.costs.answer, 1)
	if answered.onRespond != nil {
		answered.onRespond(result)
	}
	owned := *result
	owned.Value, owned.Members = slices.Clone(result.Value), slices.Clone(result.Members)
	p.answers = append(p.answers, answer{answered, owned})
}

// SendFrame implements engine.Host.
func (p *process) SendFrame(to quorum.NodeID, data []byte) {
	c := p.cluster
	p.chargeCPU(c.costs.sentFrame, 1)
	if !p.isIterating {
		c.sendFrame(p.node, c.findNode(to), data)
		return
	}
	owned := slices.Clone(data)
	p.emit(func() { c.sendFrame(p.node, c.findNode(to), owned) })
}

// FetchMap implements engine.Host.
func (p *process) FetchMap(from quorum.NodeID) {
	if p.isFetchingMap {
		return
	}
	c, source := p.cluster, p.cluster.findNode(from)
	p.isFetchingMap = true
	c.schedule(c.drawDuration(20*millisecond), func() {
		p.isFetchingMap = false
		if p.isAlive() && c.isConnected(p.node, source) && source.process.clusterMap != nil {
			p.adoptMap(source.process.clusterMap)
		}
	})
}

func (p *process) addEngineCounts() {
	counters, counts := p.engine.GetStatus().Counters, p.cluster.counts
	counts["elections"] += int(counters.Elections)
	counts["leadership handovers"] += int(counters.Handovers)
	counts["takeovers"] += int(counters.Takeovers)
	counts["hedged rounds"] += int(counters.Hedges)
	counts["state copies installed"] += int(counters.StateCopiesInstalled)
	counts["checkpoints"] += int(counters.Checkpoints)
	lookups := p.engine.InspectLookups()
	counts["archive: disk reads of checks"] += int(lookups.DiskReads)
	counts["archive: peer checks"] += int(lookups.PeerChecks)
	counts["archive: failed checks"] += int(lookups.FailedChecks)
	counts["archive: rechecks"] += int(lookups.Rechecks)
}
