package main

import (
	"math"
	"math/rand/v2"
	"syscall"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	injection "bunting.example/wqkv/internal/daemon/fault"
)

// tailScenarios are the faults that show only in the tail. Their onsets, lengths and phases are random.
var tailScenarios = []scenario{
	{name: "first-pause", description: "one pause of 10 ms to 3 s", measure: measureOnset(pauseOnce(10*time.Millisecond, 3*time.Second))},
	{name: "first-pause-short", description: "one pause of 20 to 80 ms", measure: measureOnset(pauseOnce(20*time.Millisecond, 80*time.Millisecond))},
	{name: "first-pause-long", description: "one pause of 1 to 3 s", measure: measureOnset(pauseOnce(time.Second, 3*time.Second))},
	{name: "first-kill", description: "one node killed", measure: measureOnset(signalVictim(syscall.SIGKILL))},
	{name: "first-delay-20ms", description: "the onset of 20 ms on one node's output", measure: measureOnset(injectFault(delayOutbound(20*time.Millisecond, victim)))},
	{name: "first-delay-100ms", description: "the onset of 100 ms on one node's output", measure: measureOnset(injectFault(delayOutbound(100*time.Millisecond, victim)))},
	{name: "first-delay-800ms", description: "the onset of 800 ms on one node's output", measure: measureOnset(injectFault(delayOutbound(grayDelay, victim)))},
	{name: "first-disk-800ms", description: "the onset of 800 ms on one node's flushes", measure: measureOnset(injectFault(delayDisk(grayDelay, victim)))},

	{name: "stall-5", description: "one node stalls for 10 to 100 ms, 5% of the time", measure: measureTail(stallVictim(5))},
	{name: "stall-20", description: "the same, 20% of the time", measure: measureTail(stallVictim(20))},
	{name: "stall-60", description: "the same, 60% of the time", measure: measureTail(stallVictim(60))},
	{name: "late-messages-5", description: "5% of one node's messages are 10 to 100 ms late", measure: measureTail(injectFault(delayMessages(5)))},
	{name: "late-messages-30", description: "30% of them", measure: measureTail(injectFault(delayMessages(30)))},
	{name: "late-flushes-5", description: "5% of one node's flushes are 10 to 100 ms late", measure: measureTail(injectFault(delayFlushes(5)))},
	{name: "late-flushes-30", description: "30% of them", measure: measureTail(injectFault(delayFlushes(30)))},
	{name: "cpu-20", description: "one node runs for 20% of the time", measure: measureTail(stallNodes(injection.BuildCPUStarvation(20), victim))},
	{name: "loss-1", description: "one node loses 1% of its packets", measure: measureTail(injectFault(losePackets(1)))},
	{name: "loss-5", description: "5% of them", measure: measureTail(injectFault(losePackets(5)))},
	{name: "loss-15", description: "15% of them", measure: measureTail(injectFault(losePackets(15)))},
	{name: "bandwidth", description: "one node sends 1 Mbit/s", measure: measureTail(injectFault(limitBandwidth(1e6)))},

	{name: "zone-one-way", description: "what one of three zones sends to another delayed by 200 ms", measure: measureOneWayDelay, nodeCount: 9, zoneCount: 3},
	{name: "zone-distant", description: "one of three zones 25 ms away from the start", measure: measureDistantZone, nodeCount: 9, zoneCount: 3},
	{name: "zone-slow-node", description: "one node at 800 ms in three zones", measure: measureTail(injectFault(delayOutbound(grayDelay, victim))), nodeCount: 9, zoneCount: 3},
	{name: "slow-client-path", description: "one node at 800 ms to clients only, among zones 30 ms apart", measure: measureSlowClientPath, nodeCount: 9, zoneCount: 3},
	{name: "slow-pair", description: "two nodes at 800 ms to all but each other", measure: measureSlowPair},
	{name: "slow-then-kill", description: "one node at 800 ms, then a minority of the others killed; one spare node", measure: measureSlowThenKill, hasOneSpare: true},
	{name: "hot-transfer", description: "5,000 transfers/s to one merchant, reweighted every 100 ms, then its leader stalls", measure: measureHotTransfer},
	{name: "six-of-42", description: "6 of 42 nodes at 800 ms, four of them in one shard", measure: measureSlowMajority(6), nodeCount: 42},

	{name: "quiet-low", description: "no fault for 10 minutes at 10,000/s", measure: measureQuiet(0, nil)},
	{name: "quiet-loaded", description: "no fault for 10 minutes at 80% of saturation", measure: measureQuiet(0.8, nil)},
	{name: "quiet-noisy", description: "every node stalls for 1 to 10 ms, 2% of the time, for 10 minutes", measure: measureQuiet(0, stallAllNodes)},
	{name: "flapping-random", description: "one node has random faults for random times, for 5 minutes", measure: measureRandomFlapping},
}

// injector starts a fault now. One that needs a driver returns at lastSecond at the latest.
type injector func(r *run, lastSecond float64) error

func injectFault(addFault fault) injector {
	return func(r *run, _ float64) error { return r.setFault(addFault) }
}

func signalVictim(signal syscall.Signal) injector {
	return func(r *run, _ float64) error { return r.cluster.SignalNode(victim, signal) }
}

func delayMessages(percent float64) fault {
	return modifyFault(func(request *wqkvv1.SetFaultRequest) { request.LateMessagePercent = percent }, victim)
}

func delayFlushes(percent float64) fault {
	return modifyFault(func(request *wqkvv1.SetFaultRequest) { request.LateFlushPercent = percent }, victim)
}

func losePackets(percent float64) fault {
	return modifyFault(func(request *wqkvv1.SetFaultRequest) { request.LossPercent = percent }, victim)
}

func limitBandwidth(bitsPerSecond uint64) fault {
	return modifyFault(func(request *wqkvv1.SetFaultRequest) { request.BitsPerSecond = bitsPerSecond }, victim)
}

// drawLogUniform makes each doubling from shortest to longest equally likely.
func drawLogUniform(shortest, longest time.Duration) time.Duration {
	return time.Duration(float64(shortest) * math.Pow(float64(longest)/float64(shortest), rand.Float64()))
}
