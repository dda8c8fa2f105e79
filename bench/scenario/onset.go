package main

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/testsupport/onset"
)

func listOnsetScenarios() (listed []scenario) {
	for _, selected := range onset.ListCases() {
		listed = append(listed, scenario{
			name: selected.Name, description: selected.Description, nodeCount: selected.NodeCount, zoneCount: onset.ZoneCount,
			measure: func(r *run) error { return r.measureSlowOnset(&selected) },
		})
	}
	return listed
}

func (r *run) measureSlowOnset(selected *onset.Case) error {
	const lastSecond = faultSecond + onset.WindowSeconds
	if len(r.clusterMap.Nodes) != selected.NodeCount {
		return fmt.Errorf("--nodes is %d, but the slow nodes of this case are defined for %d", len(r.clusterMap.Nodes), selected.NodeCount)
	}
	slowNodes := selected.SelectSlowNodes(r.clusterMap)
	var slowNames []string
	for _, id := range slowNodes {
		slowNames = append(slowNames, r.clusterMap.FindNode(id).Name)
	}
	delayNodes := delayOutbound
	if selected.DelaysDisks {
		delayNodes = delayDisk
	}
	if err := r.fillArchive(); err != nil {
		return err
	}
	// A cluster of many processes on one machine loads its keys more slowly.
	r.chooseOrigin(2 * selected.NodeCount)
	wallet := r.startProcesses(1, lastSecond, "--rate", fmt.Sprint(r.getTailRate()), fmt.Sprint("--idempotency-keys=", r.archiveSeconds > 0))
	loads := []*load{wallet}
	staysSlow := 2*selected.SlowCount > selected.NodeCount
	if staysSlow {
		// Each of these operations is one call, which must end within the default timeout.
		loads = append(loads, r.startProcesses(1, lastSecond, "--rate", fmt.Sprint(r.getTailRate()), "--key-prefix", "calls/",
			"--add-percent", "100", "--timeout", router.DefaultTimeout.String()))
	}
	r.scheduleFault(faultSecond, delayNodes(onset.Delay, slowNames...))
	if err := r.finishRun(loads...); err != nil {
		return err
	}

	fmt.Printf("slow nodes %v, changes %+v\n", slowNames, r.countChanges(faultSecond, lastSecond))
	healthy := printInterval("healthy", wallet, 0, healthySeconds).Write
	first := printInterval("second 1", wallet, faultSecond, faultSecond+1).Write
	window := printInterval("15 s", wallet, faultSecond, lastSecond).Write
	var p999BySecond []time.Duration
	for _, second := range wallet.report.Timeline[faultSecond:lastSecond] {
		p999BySecond = append(p999BySecond, convertMilliseconds(second.Write.P999Ms).Round(time.Millisecond))
	}
	fmt.Println("write p99.9 by second:", p999BySecond)

	exposure := onset.MeasureExposure(r.clusterMap, slowNodes)
	printFigure("shards without a fast quorum, %", 100*exposure.BlockedShare)
	printFigure("shards whose replicas must move, %", 100*exposure.MoveShare)
	if staysSlow {
		checkNoFailure(loads[1])
		lostCount := estimateLostCompareAndSets(r.getTailRate(), r.keyCount)
		checkAtMost("failed operations with compare-and-sets", float64(wallet.report.Failed), math.Round(lostCount+3*math.Sqrt(lostCount)))
	} else {
		checkNoFailure(wallet)
	}
	checkOptionalLimit("write p99.9 in the first second, ms", first.P999Ms, float64(selected.MaxWriteP999.Milliseconds()))
	healthySecond := onset.FindHealthySecond(p999BySecond, convertMilliseconds(healthy.P999Ms))
	checkOptionalLimit("healthy from second", float64(healthySecond), float64(selected.MaxHealthySecond))
	if selected.Draw != 0 {
		checkRatio("write p99 over 15 s", window.P99Ms, 1.3, healthy.P99Ms)
		checkRatio("write p99.9 over 15 s", window.P999Ms, 1.2, max(float64(exposure.ComputeFloor().Milliseconds()), healthy.P999Ms))
	}
	return nil
}

func (r *run) fillArchive() error {
	if r.archiveSeconds == 0 {
		return nil
	}
	r.chooseOrigin(saturationProcesses)
	fill := r.startProcesses(saturationProcesses, r.archiveSeconds, "--key-prefix", "archived/", "--idempotency-keys", "--write-percent", "100", "--add-percent", "100",
		"--rate", "0", "--concurrency", strconv.Itoa(saturationConcurrency), "--history-limit", "50000")
	if err := r.tasks.Wait(); err != nil {
		return err
	}
	printFigure("archived writes, millions", float64(fill.summarize(0, r.archiveSeconds).Write.Succeeded)/1e6)
	return nil
}

// estimateLostCompareAndSets returns how many of the wallet's compare-and-sets lose two races while every node is slow.
// A read and a write take three delays each, so the generator's timeout leaves no third attempt.
func estimateLostCompareAndSets(rate float64, keyCount int) (lostCount float64) {
	const writeShare, compareAndSetShare, raceDuration = 0.2, 0.1, 3 * onset.Delay
	weightSum := 2 * math.Sqrt(float64(keyCount)) // writes follow Zipf 0.5
	for rank := range keyCount {
		keyRate := rate / math.Sqrt(float64(rank+1)) / weightSum
		lossProbability := 1 - math.Exp(-writeShare*keyRate*raceDuration.Seconds())
		lostCount += compareAndSetShare * keyRate * onset.WindowSeconds * lossProbability * lossProbability
	}
	return lostCount
}

// checkOptionalLimit only reports the figure if limit is 0.
func checkOptionalLimit(name string, measured, limit float64) {
	if limit == 0 {
		printFigure(name, measured)
	} else {
		checkAtMost(name, measured, limit)
	}
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
