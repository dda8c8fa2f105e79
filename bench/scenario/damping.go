package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// settleSeconds of a healthy run are not counted.
const settleSeconds = 10

func measureFlapping(r *run) error {
	seconds := cmp.Or(r.seconds, 300)
	wallet, err := r.runWallet(seconds, func() {
		for second := 0.0; second < float64(seconds); second += 2 * r.flapPeriod.Seconds() {
			r.scheduleFault(second, delayOutbound(grayDelay, victim))
			r.scheduleFault(min(second+r.flapPeriod.Seconds(), float64(seconds)), joinFaults())
		}
	})
	if err != nil {
		return err
	}
	changes := r.countChanges(0, float64(seconds))
	fmt.Printf("phases of %v for %d s, changes %+v\n", r.flapPeriod, seconds, changes)
	printInterval("all", wallet, 0, seconds)
	checkNoFailure(wallet)
	checkAtMost("vote changes of any one shard", float64(r.observer.countMaxVoteChanges(r.origin)), 4)
	return nil
}

func measureHealthy(r *run) error {
	return r.checkNoReweights(settleSeconds, cmp.Or(r.seconds, 600), func() {})
}

func measureUniformDelay(r *run) error {
	const delay = 30 * time.Millisecond
	nodes := slices.Collect(maps.Keys(r.admins))
	return r.checkNoReweights(0, 45, func() {
		r.scheduleFault(faultSecond, joinFaults(delayOutbound(delay, nodes...), delayDisk(delay, nodes...)))
		r.scheduleFault(faultSecond+25, joinFaults())
	})
}

func (r *run) checkNoReweights(fromSecond, seconds int, schedule func()) error {
	wallet, err := r.runWallet(seconds, schedule)
	if err != nil {
		return err
	}
	changes := r.countChanges(float64(fromSecond), float64(seconds))
	fmt.Printf("%d s, elections %d\n", seconds, changes.elections)
	printInterval("all", wallet, 0, seconds)
	checkNoFailure(wallet)
	r.observer.printCauses()
	checkAtMost("reweights", float64(changes.reweights), 0)
	return nil
}
