package main

import (
	"cmp"
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/bench/internal/cputime"
)

// measureQuiet reports the figures of a run in which no node is worse than another, for comparison between
// builds. A loadFraction of 0 selects the default rate. noise may be nil.
func measureQuiet(loadFraction float64, noise injector) func(*run) error {
	return func(r *run) (err error) {
		rate, seconds := r.getTailRate(), cmp.Or(r.seconds, r.selectSeconds(15, 600))
		if loadFraction > 0 {
			if rate, err = r.chooseRate(loadFraction); err != nil {
				return err
			}
		}
		var processIDs []int
		for _, node := range r.cluster.Describe().Nodes {
			processIDs = append(processIDs, node.PID)
		}
		r.chooseOrigin(1)
		wallet := r.startWalletAt(rate, seconds)
		var cpuSeconds [2]float64
		for index := range cpuSeconds {
			r.scheduleAction(float64(index*seconds), func() (err error) {
				cpuSeconds[index], err = cputime.SumSeconds(processIDs)
				return err
			})
		}
		if noise != nil {
			r.scheduleAction(0, func() error { return noise(r, float64(seconds)) })
		}
		if err := r.finishRun(wallet); err != nil {
			return err
		}
		summary, changes := printInterval("all", wallet, 0, seconds), r.countChanges(0, float64(seconds))
		r.observer.printCauses()
		checkNoFailure(wallet)
		checkAtMost("table changes", float64(changes.reweights), 0)
		printFigure("read p99, ms", summary.Read.P99Ms)
		printFigure("write p99, ms", summary.Write.P99Ms)
		printFigure("write p99.9, ms", summary.Write.P999Ms)
		printFigure("server CPU per operation, µs", 1e6*(cpuSeconds[1]-cpuSeconds[0])/(summary.OpsPerSecond*float64(seconds)))
		printFigure("elections", float64(changes.elections))
		printFigure("takeovers", float64(changes.takeovers))
		return nil
	}
}

// measureRandomFlapping alternates between a random fault and none. Phases of up to a minute outlast a probation.
func measureRandomFlapping(r *run) error {
	injectors := []injector{
		stallVictim(20), stallVictim(60), injectFault(delayOutbound(grayDelay, victim)), injectFault(delayOutbound(20*time.Millisecond, victim)),
		injectFault(delayDisk(100*time.Millisecond, victim)),
	}
	t, err := r.runTail(cmp.Or(r.seconds, r.selectSeconds(12, 300)), func(r *run, lastSecond float64) (err error) {
		longestPhase := time.Duration(r.selectSeconds(4, 60)) * time.Second
		for second, isFaulty := time.Since(r.origin).Seconds(), true; second < lastSecond && err == nil; isFaulty = !isFaulty {
			second = min(second+drawLogUniform(200*time.Millisecond, longestPhase).Seconds(), lastSecond)
			if isFaulty {
				err = injectors[rand.IntN(len(injectors))](r, second)
			}
			err = cmp.Or(err, r.sleepUntil(second), r.setFault(joinFaults()))
		}
		return err
	})
	if err == nil {
		checkAtMost("vote changes of any one shard", float64(r.observer.countMaxVoteChanges(r.getTime(t.onset))), 4)
	}
	return err
}
