package main

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	// baseMultiple of saturation is offered for baseSeconds before the overload, and as long after it.
	baseMultiple = 0.8
	baseSeconds  = 3
	lightRate    = 1000
	maxRefusalMs = 100
	// maxMemoryGrowth is the ratio of the peak resident memory in the overload to that at saturation.
	maxMemoryGrowth = 2
)

// startLightClient runs wallet on its own keys, in its own process, so that it does not wait for the heavy clients' goroutines.
func (r *run) startLightClient(seconds int) *load {
	arguments := []string{
		"--key-prefix", "light/", "--keys", "2000", "--rate", fmt.Sprint(lightRate), "--timeout", r.timeout.String(), "--interface", r.selectedInterface.storeName,
	}
	if r.selectedInterface.usesProxy {
		arguments = append(arguments, "--proxy", r.proxyAddress)
	}
	return r.startProcesses(1, seconds, arguments...)
}

func measureOverload(r *run) error {
	seconds := cmp.Or(r.seconds, 6)
	surgeEnd, lastSecond := baseSeconds+seconds, 2*baseSeconds+seconds
	config := r.buildHeavyConfig(r.selected.pattern, baseMultiple*r.saturation.rate, lastSecond)
	config.Surges = []loadgen.Surge{{From: baseSeconds * time.Second, To: time.Duration(surgeEnd) * time.Second, Factor: r.multiple / baseMultiple}}
	heavy, light := r.startHeavyLoad(config, 2*time.Second), r.startLightClient(lastSecond)
	if err := r.finishRun(light, &heavy.load); err != nil {
		return err
	}
	memoryMiB, err := r.readPeakMemoryMiB()
	if err != nil {
		return err
	}
	r.printOutcomes(heavy, lastSecond)

	convertToPercent := func(count int64, seconds int) float64 {
		return 100 * float64(count) / float64(seconds) / r.saturation.rate
	}
	worstPercent := math.Inf(1)
	for second := baseSeconds; second < surgeEnd; second++ {
		worstPercent = min(worstPercent, convertToPercent(heavy.sumOutcomes(second, second+1).completedCount, 1))
	}
	// Both references omit the last second, whose operations may be in flight when the overload begins.
	base, surge := heavy.sumOutcomes(0, baseSeconds-1), heavy.sumOutcomes(baseSeconds, surgeEnd)
	lightBaseMs, lightMs := light.summarize(0, baseSeconds-1).Write.P99Ms, light.summarize(baseSeconds, surgeEnd).Write.P99Ms
	offeredPercent, refusalMs := convertToPercent(surge.countOffered(), seconds), getPercentileMs(surge.refusalMicros, 99)
	recoverySeconds := findRecoverySeconds(heavy.logs, float64(surgeEnd), float64(lastSecond), getPercentileMs(base.successMicros, 99))
	changes := r.countChanges(0, float64(lastSecond))
	verdictCount, voteChangeCount := r.observer.countVerdicts(r.origin)
	fmt.Printf("saturation %.0f/s | base %s, %d failed | offered %.1fx | goodput %.0f%%, worst %.0f%% | %s | refused %d, p99 %.1f ms | other %v | normal after %.1f s"+
		" | light refused %d of %d failed, p99 %.1f against %.1f ms | takeovers %d, elections %d, verdicts %d, vote changes %d | %.0f MiB\n",
		r.saturation.rate, base.formatLatency(), base.countFailures(),
		offeredPercent/100, convertToPercent(surge.completedCount, seconds), worstPercent,
		surge.formatLatency(), surge.refusalMicros.TotalCount(), refusalMs, surge.otherFailures, recoverySeconds,
		light.report.FailureCounts[refusalName], light.report.Failed, lightMs, lightBaseMs, changes.takeovers, changes.elections, verdictCount, voteChangeCount, memoryMiB)
	r.observer.printCauses()

	checkAtLeast("offered, % of saturation", offeredPercent, 95*r.multiple)
	// At 0.9 times saturation, 90% is the offered rate itself, which a second misses by chance.
	minPercent := min(90, 97*r.multiple)
	checkAtLeast("goodput of the worst second, % of saturation", worstPercent, minPercent)
	if r.saturation.writeRate > 0 {
		// A compare-and-set must be admitted twice, so cheap reads could hide a loss of writes.
		checkAtLeast("write goodput, % of saturation", 100*float64(surge.completedWrites)/float64(seconds)/r.saturation.writeRate, min(80, minPercent))
		checkAtMost("peak memory of a node, MiB", memoryMiB, maxMemoryGrowth*r.saturation.memoryMiB)
	}
	checkAtMost("refusal p99, ms", refusalMs, maxRefusalMs)
	checkAtMost("timeouts and other failures", float64(heavy.sumOutcomes(0, lastSecond).countOtherFailures()), 0)
	checkAtMost("normal latency after, s", recoverySeconds, 1)
	checkRatio("p99 from 2 s after", getPercentileMs(heavy.sumOutcomes(surgeEnd+2, lastSecond).successMicros, 99), 1.5, getPercentileMs(base.successMicros, 99))
	checkAtMost("light client's failures", float64(light.report.Failed), 0)
	checkRatio("light client's write p99", lightMs, 3, lightBaseMs)
	checkAtMost("verdicts", float64(verdictCount), 0)
	checkAtMost("vote changes", float64(voteChangeCount), 0)
	checkAtMost("elections", float64(changes.elections), 0)
	return nil
}

// findRecoverySeconds returns the time from fromSecond to the first half second in which no operation
// fails and p90 is within 1.5 times normalP99Ms, or infinity. So short an interval has no stable p99.
func findRecoverySeconds(logs []*outcomeLog, fromSecond, toSecond, normalP99Ms float64) float64 {
	for second := fromSecond; second+0.5 <= toSecond; second += 1.0 / bucketsPerSecond {
		counts := sumOutcomes(logs, second, second+0.5)
		if counts.countOffered() > 0 && counts.countFailures() == 0 && getPercentileMs(counts.successMicros, 90) <= 1.5*normalP99Ms {
			return second - fromSecond
		}
	}
	return math.Inf(1)
}

// printOutcomes prints each second with --timeline.
func (r *run) printOutcomes(heavy *heavyLoad, seconds int) {
	for second := 0; r.printsTimeline && second < seconds; second++ {
		counts, changes := heavy.sumOutcomes(second, second+1), r.countChanges(float64(second), float64(second+1))
		fmt.Printf("%3d offered %7d  goodput %6d  %s  refused %d, p99 %.1f ms  other %v  takeovers %d elections %d\n", second, counts.countOffered(), counts.completedCount,
			counts.formatLatency(), counts.refusalMicros.TotalCount(), getPercentileMs(counts.refusalMicros, 99),
			counts.otherFailures, changes.takeovers, changes.elections)
	}
}
