package loadgen

import (
	"cmp"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// ratePerPacer leaves a pacing goroutine 12 µs per operation, several times the cost of a Submit.
	ratePerPacer = 85_000
	// minPacerSleep batches sends at high rates. The delay counts as latency.
	minPacerSleep = 200 * time.Microsecond
	maxPacerSleep = 100 * time.Millisecond
	// pacerBurst bounds the operations that a pacer starts in a row. It samples its delay at the first.
	pacerBurst = 256
)

// pacer starts operations firstPosition, firstPosition+stride, ... of a schedule between two ledger times.
type pacer struct {
	generator             *generator
	from, to              time.Duration
	totalRate             float64
	firstPosition, stride int
	isHot                 bool
	// loop, unless it is nil, is the store of the operations, and starts them.
	loop loopStore
	// sequence counts the operations that were started or skipped.
	sequence  int
	mustYield bool
}

func (g *generator) startStream(group *errgroup.Group, totalRate float64, isHot bool) {
	if totalRate == 0 {
		for sequence := range g.config.Concurrency {
			g.acquireOperation(isHot, true, sequence, sequence).begin(g.ledger.getTime(), g.ledger.getTime())
		}
		return
	}
	from := g.start
	startPacers := func(to time.Duration, rate float64) {
		generatorCount := g.config.GeneratorCount
		pacerCount := min(int(math.Ceil(rate/float64(generatorCount)/ratePerPacer)), runtime.GOMAXPROCS(0))
		usesLoops := len(g.loopStores) > 0 && !isHot
		if usesLoops {
			pacerCount = len(g.loopStores)
		}
		for index := range pacerCount {
			// The pacers of all generators interleave into one evenly spaced schedule.
			p := &pacer{
				generator: g, from: from, to: to, totalRate: rate, isHot: isHot,
				firstPosition: index*generatorCount + g.config.GeneratorIndex, stride: pacerCount * generatorCount,
			}
			if usesLoops {
				p.loop = g.loopStores[index]
			}
			group.Go(p.paceOperations)
		}
		from = to
	}
	for _, surge := range g.config.Surges {
		startPacers(g.recorder.start+surge.From, totalRate)
		startPacers(g.recorder.start+surge.To, totalRate*surge.Factor)
	}
	startPacers(g.recorder.end, totalRate)
}

// paceOperations never waits for an answer, and skips a late operation only beyond Config.MaxSendDelay.
func (p *pacer) paceOperations() error {
	g := p.generator
	if p.loop != nil {
		return cmp.Or(p.loop.RunOnLoop(p.runRound), g.ctx.Err())
	}
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	for !p.isDone() && err == nil {
		delay := p.getIntendedTime() - g.ledger.getTime()
		if delay > 0 || p.mustYield {
			p.mustYield = false
			err = timer.sleep(min(max(delay, minPacerSleep), maxPacerSleep))
		} else {
			p.startBurst()
		}
	}
	return cmp.Or(err, g.ctx.Err())
}

func (p *pacer) isDone() bool { return p.getIntendedTime() >= p.to || p.generator.ctx.Err() != nil }

// runRound is the task of p.loop. A goroutine that handed each burst to the loop would miss every other round.
func (p *pacer) runRound() (delay time.Duration, isDone bool) {
	p.startBurst()
	delay = p.getIntendedTime() - p.generator.ledger.getTime()
	return min(max(delay, minPacerSleep), maxPacerSleep), p.isDone()
}

// getIntendedTime returns the start of the next operation, which is p.to if there is none.
func (p *pacer) getIntendedTime() time.Duration {
	offset := float64(p.firstPosition+p.sequence*p.stride) * float64(time.Second) / p.totalRate
	return p.from + time.Duration(min(offset, float64(p.to-p.from)))
}

// selectClient returns the index of the next operation's client. A rotation among independent clients would space each one's requests evenly.
func (p *pacer) selectClient() int {
	if p.loop != nil {
		return p.firstPosition / p.generator.config.GeneratorCount
	}
	return rand.IntN(len(p.generator.pools))
}

// startBurst starts the operations that are due, up to pacerBurst.
func (p *pacer) startBurst() {
	g, maxDelay := p.generator, p.generator.config.MaxSendDelay
	for index := range pacerBurst {
		intended, now := p.getIntendedTime(), g.ledger.getTime()
		if intended > now || intended == p.to {
			return
		}
		if index == 0 {
			g.recorder.record(sample{classSendDelay, intended, now, now - intended, ""})
		}
		excess := now - intended - maxDelay
		if maxDelay > 0 && excess > 0 {
			p.sequence += int(excess.Seconds() * p.totalRate / float64(p.stride))
		} else {
			g.acquireOperation(p.isHot, false, p.sequence, p.selectClient()).begin(intended, now)
		}
		p.sequence++
	}
	// The Go runtime polls sockets only every 10 ms while no thread is idle, which would delay the answers.
	p.mustYield = maxDelay > 0
}
