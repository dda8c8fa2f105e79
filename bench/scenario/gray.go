package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	faultSecond = 6
	// The healthy reference omits the last second, whose operations may be in flight at the fault.
	healthySeconds = faultSecond - 1
	endSecond      = faultSecond + 9
	maxOnsetReadMs = 25
	maxFailoverMs  = 200
)

// runWallet measures seconds of the wallet workload with the faults that schedule sets up.
func (r *run) runWallet(seconds int, schedule func()) (*load, error) {
	wallet, err := r.startWallet(defaultLoadFraction, seconds)
	if err != nil {
		return nil, err
	}
	schedule()
	return wallet, r.finishRun(wallet)
}

func checkSteadyState(wallet *load, healthy loadgen.Summary, onsetSecond, lastSecond int) {
	steady := printInterval("steady", wallet, onsetSecond+3, lastSecond)
	checkNoFailure(wallet)
	checkRatio("write p99 after 1 s", wallet.summarize(onsetSecond+1, lastSecond).Write.P99Ms, 1.5, healthy.Write.P99Ms)
	checkRatio("write p99.9 after 3 s", steady.Write.P999Ms, 2, healthy.Write.P999Ms)
}

func measureGrayFailure(addFault fault) func(*run) error {
	return func(r *run) error {
		wallet, err := r.runSingleFault(addFault)
		if err != nil {
			return err
		}
		checkAtMost("read p99 in the first second, ms", wallet.summarize(faultSecond, faultSecond+1).Read.P99Ms, maxOnsetReadMs)
		checkAtMost("votes moved after, s", r.findFirstSecond(faultSecond, endSecond, func(s clusterState) bool { return s.sumVotes(victim) == 0 }), 3)
		return nil
	}
}

func measureSteadyState(addFault fault) func(*run) error {
	return func(r *run) error {
		_, err := r.runSingleFault(addFault)
		return err
	}
}

func (r *run) runSingleFault(addFault fault) (*load, error) {
	wallet, err := r.runWallet(endSecond, func() { r.scheduleFault(faultSecond, addFault) })
	if err != nil {
		return nil, err
	}
	healthy := printInterval("healthy", wallet, 0, healthySeconds)
	printInterval("onset", wallet, faultSecond, faultSecond+1)
	checkSteadyState(wallet, healthy, faultSecond, endSecond)
	return wallet, nil
}

func measureRamp(r *run) error {
	const rampSeconds, stepCount = 10, 50
	wallet, err := r.runWallet(endSecond+rampSeconds, func() {
		for step := 1; step <= stepCount; step++ {
			r.scheduleFault(faultSecond+float64(step*rampSeconds)/stepCount, delayOutbound(time.Duration(step)*100*time.Millisecond/stepCount, victim))
		}
	})
	if err != nil {
		return err
	}
	healthy := printInterval("healthy", wallet, 0, healthySeconds)
	printInterval("ramp", wallet, faultSecond, faultSecond+rampSeconds)
	checkSteadyState(wallet, healthy, faultSecond+rampSeconds, endSecond+rampSeconds)
	return nil
}

// measureSlowMajority slows up to four members of shard 1, and further nodes outside that shard.
func measureSlowMajority(slowCount int) func(*run) error {
	const steadySecond = faultSecond + 10
	return func(r *run) error {
		var slowNodes []string
		members := r.clusterMap.Shards[1].Members
		for _, id := range members[:min(slowCount, 4)] {
			slowNodes = append(slowNodes, r.clusterMap.FindNode(id).Name)
		}
		for _, node := range r.clusterMap.Nodes {
			if len(slowNodes) < slowCount && !slices.Contains(members, node.ID) {
				slowNodes = append(slowNodes, node.Name)
			}
		}
		wallet, err := r.runWallet(steadySecond+6, func() { r.scheduleFault(faultSecond, delayOutbound(grayDelay, slowNodes...)) })
		if err != nil {
			return err
		}
		fmt.Printf("slow nodes %v, changes %+v\n", slowNodes, r.countChanges(0, steadySecond+6))
		healthy := printInterval("healthy", wallet, 0, healthySeconds)
		printInterval("onset", wallet, faultSecond, steadySecond)
		steady := printInterval("steady", wallet, steadySecond, steadySecond+6)
		checkNoFailure(wallet)
		checkRatio("write p99 after 6 s", wallet.summarize(faultSecond+6, steadySecond+6).Write.P99Ms, 2, healthy.Write.P99Ms)
		checkRatio("read p99.9 after 10 s", steady.Read.P999Ms, 2, healthy.Read.P999Ms)
		checkRatio("write p99.9 after 10 s", steady.Write.P999Ms, 2, healthy.Write.P999Ms)
		return nil
	}
}

func measureFailover(signal syscall.Signal, loadFraction float64) func(*run) error {
	const lastSecond = faultSecond + 4
	return func(r *run) error {
		wallet, err := r.startWallet(loadFraction, lastSecond)
		if err != nil {
			return err
		}
		// These keys never have a write in flight.
		readOnly := r.startProcesses(1, lastSecond, "--key-prefix", "unwritten/", "--keys", "1000", "--write-percent", "0", "--rate", "2000")
		// Unlike the wallet's popular keys, these rarely repeat a compare-and-set after a conflict.
		writeOnly := r.startProcesses(1, lastSecond, "--key-prefix", "uncontended/", "--keys", "50000", "--write-percent", "100", "--rate", "2000")
		r.scheduleAction(faultSecond, func() error { return r.cluster.SignalNode(victim, signal) })
		if err := r.finishRun(wallet, readOnly, writeOnly); err != nil {
			return err
		}
		printInterval("healthy", wallet, 0, healthySeconds)
		// Operations in flight at the fault were sent in the second before it.
		printInterval("onset", wallet, faultSecond-1, faultSecond+1)
		printInterval("steady", wallet, faultSecond+1, lastSecond)
		checkNoFailure(wallet, readOnly, writeOnly)
		checkAtMost("slowest uncontended write, ms", writeOnly.summarize(faultSecond-1, faultSecond+1).Write.MaxMs, maxFailoverMs)
		checkAtMost("slowest read of an unwritten key, ms", readOnly.summarize(faultSecond-1, faultSecond+1).Read.MaxMs, maxOnsetReadMs)
		return nil
	}
}

func measureRecovery(r *run) error {
	const recoverySecond, lastSecond = faultSecond + 10, faultSecond + 40
	wallet, err := r.runWallet(lastSecond, func() {
		r.scheduleFault(faultSecond, delayOutbound(grayDelay, victim))
		r.scheduleFault(recoverySecond, joinFaults())
	})
	if err != nil {
		return err
	}
	healthy := printInterval("healthy", wallet, 0, healthySeconds)
	recovering := printInterval("recovery", wallet, recoverySecond, lastSecond)
	before := r.observer.findState(r.getTime(faultSecond))
	checkNoFailure(wallet)
	checkAtMost("votes and leaders regained after, s", r.findFirstSecond(recoverySecond, lastSecond, func(s clusterState) bool {
		return s.sumVotes(victim) >= before.sumVotes(victim) && s.countLeaders(victim) >= before.countLeaders(victim)
	}), lastSecond-recoverySecond)
	findWorstP99 := func(seconds []loadgen.SecondReport) (worstMs float64) {
		for _, second := range seconds {
			worstMs = max(worstMs, second.Write.P99Ms)
		}
		return worstMs
	}
	timeline := wallet.report.Timeline
	checkRatio("write p99 of the worst second", findWorstP99(timeline[recoverySecond:]), 1.5, findWorstP99(timeline[:healthySeconds]))
	checkRatio("write p99.9", recovering.Write.P999Ms, 2, healthy.Write.P999Ms)
	return nil
}
