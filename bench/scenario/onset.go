package main

import (
	"fmt"
	"time"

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
	// A cluster of many processes on one machine loads its keys more slowly.
	r.chooseOrigin(2 * selected.NodeCount)
	arguments := []string{"--rate", fmt.Sprint(r.getTailRate())}
	if 2*selected.SlowCount > selected.NodeCount {
		// Shards may stay slow, and a compare-and-set that loses two races of 4.8 s times out in any design.
		arguments = append(arguments, "--add-percent", "100")
	}
	wallet := r.startProcesses(1, lastSecond, arguments...)
	r.scheduleFault(faultSecond, delayNodes(onset.Delay, slowNames...))
	if err := r.finishRun(wallet); err != nil {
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
	checkNoFailure(wallet)
	checkOptionalLimit("write p99.9 in the first second, ms", first.P999Ms, float64(selected.MaxWriteP999.Milliseconds()))
	healthySecond := onset.FindHealthySecond(p999BySecond, convertMilliseconds(healthy.P999Ms))
	checkOptionalLimit("healthy from second", float64(healthySecond), float64(selected.MaxHealthySecond))
	if selected.Draw != 0 {
		checkRatio("write p99 over 15 s", window.P99Ms, 1.3, healthy.P99Ms)
		checkRatio("write p99.9 over 15 s", window.P999Ms, 1.2, max(float64(exposure.ComputeFloor().Milliseconds()), healthy.P999Ms))
	}
	return nil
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
