package loadgen

import (
	"math"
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
	// pacerBurst is the number of operations in a row after which a pacer samples its delay.
	pacerBurst = 256
)

// pacer starts operations firstPosition, firstPosition+stride, ... of a schedule between two ledger times.
type pacer struct {
	generator             *generator
	from, to              time.Duration
	totalRate             float64
	firstPosition, stride int
	isHot                 bool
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
		for index := range pacerCount {
			// The pacers of all generators interleave into one evenly spaced schedule.
			p := pacer{g, from, to, rate, index*generatorCount + g.config.GeneratorIndex, pacerCount * generatorCount, isHot}
			group.Go(p.paceOperations)
		}
		from = to
	}
	if surge := g.config.Surge; surge.To > 0 {
		startPacers(g.recorder.start+surge.From, totalRate)
		startPacers(g.recorder.start+surge.To, totalRate*surge.Factor)
	}
	startPacers(g.recorder.end, totalRate)
}

// paceOperations never waits for an answer, and skips a late operation only beyond Config.MaxSendDelay.
func (p pacer) paceOperations() error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	g, maxDelay, burstLength := p.generator, p.generator.config.MaxSendDelay, 0
	for sequence := 0; ; sequence++ {
		offset := float64(p.firstPosition+sequence*p.stride) * float64(time.Second) / p.totalRate
		if offset >= float64(p.to-p.from) || g.ctx.Err() != nil {
			return g.ctx.Err()
		}
		intended, now := p.from+time.Duration(offset), g.ledger.getTime()
		wakeTime := intended
		if burstLength++; maxDelay > 0 && burstLength == pacerBurst {
			// The Go runtime polls sockets only every 10 ms while no thread is idle, which would delay the answers.
			wakeTime = max(intended, now+1)
		}
		hasSlept := now < wakeTime
		for ; now < wakeTime && g.ctx.Err() == nil; now = g.ledger.getTime() {
			if err := timer.sleep(min(max(wakeTime-now, minPacerSleep), maxPacerSleep)); err != nil {
				return err
			}
		}
		if hasSlept || burstLength == pacerBurst {
			g.recorder.record(sample{classSendDelay, intended, now, now - intended, ""})
			burstLength = 0
		}
		if excess := now - intended - maxDelay; maxDelay > 0 && excess > 0 {
			sequence += int(excess.Seconds() * p.totalRate / float64(p.stride))
			continue
		}
		g.acquireOperation(p.isHot, false, sequence, p.firstPosition/g.config.GeneratorCount).begin(intended, now)
	}
}
