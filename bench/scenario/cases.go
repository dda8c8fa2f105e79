package main

import (
	"syscall"
	"time"

	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	// victim is the node that single-node faults affect. It leads a seventh of the shards.
	victim    = "n3"
	grayDelay = 800 * time.Millisecond
)

// scenario is one case. Its zero counts select seven nodes in one zone.
type scenario struct {
	name, description    string
	measure              func(*run) error
	nodeCount, zoneCount int
	// hasOneSpare selects one node more than the replica count.
	hasOneSpare bool
	// pattern, if set, is the load whose saturation is measured first. The case then runs with each interface and multiple.
	pattern loadPattern
	// losesVictim selects the saturation without the victim, and baseMultiple of it as the only load.
	losesVictim bool
	// measureCapacity, if set, replaces measurePatternSaturation. onlyMultiple, unless it is 0, replaces --multiples.
	measureCapacity func(*run) error
	onlyMultiple    float64
}

var scenarios = []scenario{
	{name: "network", description: "one node's peer links delayed by 800 ms in both directions, and its answers to clients",
		measure: measureGrayFailure(joinFaults(delayOutbound(grayDelay, victim), delayInbound(grayDelay, victim)))},
	{name: "outbound", description: "all that one node sends delayed by 800 ms", measure: measureGrayFailure(delayOutbound(grayDelay, victim))},
	{name: "inbound", description: "what peers send to one node delayed by 800 ms", measure: measureGrayFailure(delayInbound(grayDelay, victim))},
	{name: "disk", description: "one node's flushes delayed by 800 ms", measure: measureGrayFailure(delayDisk(grayDelay, victim))},
	{name: "disk-stall", description: "one node's flushes never complete", measure: measureGrayFailure(delayDisk(time.Hour, victim))},
	{name: "network-20ms", description: "one node's output delayed by 20 ms", measure: measureSteadyState(delayOutbound(20*time.Millisecond, victim))},
	{name: "network-100ms", description: "one node's output delayed by 100 ms", measure: measureSteadyState(delayOutbound(100*time.Millisecond, victim))},
	{name: "disk-20ms", description: "one node's flushes delayed by 20 ms", measure: measureSteadyState(delayDisk(20*time.Millisecond, victim))},
	{name: "ramp", description: "one node's output delay grows from 0 to 100 ms over 10 s", measure: measureRamp},
	{name: "slow-link", description: "the link between two nodes delayed by 800 ms", measure: measureSteadyState(delayLink(grayDelay, victim, "n4"))},
	{name: "slow-link-50ms", description: "the link between two nodes delayed by 50 ms", measure: measureSteadyState(delayLink(50*time.Millisecond, victim, "n4"))},
	{name: "four-of-7", description: "4 of 7 nodes at 800 ms: a slow majority with no spare node", measure: measureSlowMajority(4)},
	{name: "three-of-7", description: "3 of 7 nodes at 800 ms", measure: measureSlowMajority(3)},
	{name: "kill", description: "one node killed", measure: measureFailover(syscall.SIGKILL, defaultLoadFraction)},
	{name: "pause", description: "one node paused", measure: measureFailover(syscall.SIGSTOP, defaultLoadFraction)},
	{name: "kill-loaded", description: "one node killed at 80% of saturation", measure: measureFailover(syscall.SIGKILL, 0.8)},
	{name: "pause-loaded", description: "one node paused at 80% of saturation", measure: measureFailover(syscall.SIGSTOP, 0.8)},
	{name: "flapping", description: "one node alternates between 800 ms and healthy for 5 minutes", measure: measureFlapping},
	{name: "healthy", description: "no fault for 10 minutes", measure: measureHealthy},
	{name: "all-slow", description: "all nodes' output and flushes delayed by 30 ms", measure: measureUniformDelay},
	{name: "recovery", description: "one node of seven at 800 ms from second 6 to 16", measure: measureRecovery},
	{name: "mixed-hardware", description: "flush delays of 0 to 12 ms", measure: measurePlacement(delayMixedHardware)},
	{name: "three-sites", description: "three sites 30, 50 and 80 ms apart", measure: measurePlacement(delaySites), nodeCount: 9, zoneCount: 3},
	{name: "backup", description: "repeated backups under load", measure: measureSnapshots(joinFaults(), false)},
	{name: "backup-slow-node", description: "the same with one node at 800 ms", measure: measureSnapshots(delayOutbound(grayDelay, victim), false)},
	{name: "backup-killed", description: "each backup is killed while it takes its snapshot", measure: measureSnapshots(joinFaults(), true)},
	{name: "expiry", description: "a million holds expire at once", measure: measureExpiry},
	{name: "hot-key", description: "5,000 Adds/s from 48 processes, reweighted every 100 ms, then the leader slowed", measure: measureHotKey(delayHotLeader)},
	{name: "hot-key-stalls", description: "the same, but the leader stalls for 20% of the time", measure: measureHotKey(stallHotLeader)},
	{name: "hot-ceiling", description: "Adds to one key in a closed loop", measure: measureHotCeiling},
	{name: "hot-update", description: "5,000 Updates/s of one key from 200 processes", measure: measureHotUpdate},
	{name: "overload-spread", description: "wallet at multiples of saturation; use --server-cpus", measure: measureOverload, pattern: spreadPattern},
	{name: "overload-one-key", description: "the same with Adds on one key", measure: measureOverload, pattern: oneKeyPattern},
	{name: "overload-from-one", description: "the same with transfers from one account", measure: measureOverload, pattern: buildTransferPattern(loadgen.FromPayroll)},
	{name: "overload-to-one", description: "the same with transfers to one account", measure: measureOverload, pattern: buildTransferPattern(loadgen.ToMerchant)},
	{name: "large-writes-1", description: "a light client beside saturating writers of 1 KiB", measure: measureLargeWrites(1 << 10)},
	{name: "large-writes-8", description: "the same with 8 KiB", measure: measureLargeWrites(8 << 10)},
	{name: "large-writes-64", description: "the same with 64 KiB", measure: measureLargeWrites(64 << 10)},
	{name: "peak-pause", description: "one node paused at 80% of the survivors' saturation", measure: measurePeakFault(signalVictim(syscall.SIGSTOP)), pattern: spreadPattern, losesVictim: true},
	{name: "peak-kill", description: "the same with a kill", measure: measurePeakFault(signalVictim(syscall.SIGKILL)), pattern: spreadPattern, losesVictim: true},
	{name: "peak-delay", description: "the same with 800 ms", measure: measurePeakFault(injectFault(delayOutbound(grayDelay, victim))), pattern: spreadPattern, losesVictim: true},
	{name: "outage", description: "four of seven nodes are down for 6 s: requests per operation", measure: measureOutage},
	{name: "pause-all", description: "all nodes paused for 1 to 3 s under contended Updates", measure: measurePauseOfAll},
	{name: "pause-all-closed", description: "pause-all with eight clients in a closed loop", measure: measurePauseOfAllInClosedLoop},
}
