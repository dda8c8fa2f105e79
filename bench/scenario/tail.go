package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	defaultTailRate = 10_000
	// reactionSeconds is the time in which a faulty node must be named and lose its leaders and votes.
	reactionSeconds = 5
)

// tailRun is a wallet run with one fault, which starts at a random moment of onsetSecond.
type tailRun struct {
	*run
	wallet                  *load
	onset                   float64
	onsetSecond, lastSecond int
	// healthy omits the last second before the onset, whose operations may be in flight at the fault.
	healthy loadgen.Summary
}

func (r *run) selectSeconds(short, full int) int {
	if r.isShort {
		return short
	}
	return full
}

func (r *run) getTailRate() float64 { return cmp.Or(r.rate, defaultTailRate) }

// runTail injects a fault after a healthy period, and continues the load for faultSeconds.
func (r *run) runTail(faultSeconds int, inject injector) (*tailRun, error) {
	t := &tailRun{run: r, onsetSecond: r.selectSeconds(5, 11)}
	t.onset, t.lastSecond = float64(t.onsetSecond)+rand.Float64(), t.onsetSecond+faultSeconds
	r.chooseOrigin(1)
	t.wallet = r.startWalletAt(r.getTailRate(), t.lastSecond)
	r.scheduleAction(t.onset, func() error { return inject(r, float64(t.lastSecond)) })
	if err := r.finishRun(t.wallet); err != nil {
		return nil, err
	}
	t.healthy = printInterval("healthy", t.wallet, 0, t.onsetSecond-1)
	printInterval("fault", t.wallet, t.onsetSecond, t.lastSecond)
	checkNoFailure(t.wallet)
	changes := r.countChanges(t.onset, float64(t.lastSecond))
	printFigure("elections", float64(changes.elections))
	printFigure("table changes", float64(changes.reweights))
	return t, nil
}

// findWorstSeconds returns the highest p99.9 of any second in an interval.
func (l *load) findWorstSeconds(fromSecond, toSecond int) (readMs, writeMs float64) {
	for _, second := range l.report.Timeline[fromSecond:toSecond] {
		readMs, writeMs = max(readMs, second.Read.P999Ms), max(writeMs, second.Write.P999Ms)
	}
	return readMs, writeMs
}

// measureOnset checks the worst second of a fault that nothing has announced.
func measureOnset(inject injector) func(*run) error {
	return func(r *run) error {
		t, err := r.runTail(r.selectSeconds(5, 8), inject)
		if err != nil {
			return err
		}
		allowanceMs := 15.0
		if rate := r.getTailRate(); rate <= 10_000 {
			allowanceMs = 5
		} else if rate <= 100_000 {
			allowanceMs = 10
		}
		// This is the noise that the same statistic has without a fault.
		_, healthyWriteMs := t.wallet.findWorstSeconds(0, t.onsetSecond-1)
		printFigure("write p99.9 of the worst healthy second, ms", healthyWriteMs)
		readMs, writeMs := t.wallet.findWorstSeconds(t.onsetSecond-1, t.lastSecond)
		checkAtMost("write p99.9 of the worst second, ms", writeMs, t.healthy.Write.P999Ms+allowanceMs)
		checkAtMost("read p99.9 of the worst second, ms", readMs, t.healthy.Read.P999Ms+allowanceMs)
		return nil
	}
}

// measureTail checks the reaction to a lasting fault of the victim, and the steady state after it.
func measureTail(inject injector) func(*run) error {
	return func(r *run) error {
		t, err := r.runTail(r.selectSeconds(11, 30), inject)
		if err != nil {
			return err
		}
		_, writeMs := t.wallet.findWorstSeconds(t.onsetSecond-1, t.lastSecond)
		printFigure("write p99.9 of the worst second, ms", writeMs)
		t.checkSteadyTail()
		t.checkReaction(victim)
		return nil
	}
}

func (t *tailRun) checkSteadyTail() {
	steady := printInterval("steady", t.wallet, t.onsetSecond+1+reactionSeconds, t.lastSecond)
	checkRatio("steady read p99", steady.Read.P99Ms, 1.25, t.healthy.Read.P99Ms)
	checkRatio("steady write p99", steady.Write.P99Ms, 1.25, t.healthy.Write.P99Ms)
	checkRatio("steady read p99.9", steady.Read.P999Ms, 2, t.healthy.Read.P999Ms)
	checkRatio("steady write p99.9", steady.Write.P999Ms, 2, t.healthy.Write.P999Ms)
}

// checkReaction reports infinity for what has not happened by the end of the run.
func (t *tailRun) checkReaction(node string) {
	check := func(event string, matches func(clusterState) bool) {
		checkAtMost(fmt.Sprintf("%s %s after, s", node, event), t.findFirstSecond(t.onset, float64(t.lastSecond), matches), reactionSeconds)
	}
	check("is named", func(s clusterState) bool { return s.isNamed(node) })
	check("has no leader", func(s clusterState) bool { return s.countLeaders(node) == 0 })
	check("has no vote", func(s clusterState) bool { return s.sumVotes(node) == 0 })
	printFigure(node+" votes at the end", float64(t.observer.findState(t.getTime(float64(t.lastSecond))).sumVotes(node)))
}
