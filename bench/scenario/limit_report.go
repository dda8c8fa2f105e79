package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"bunting.example/wqkv/bench/internal/cputime"
	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	// normalMultiple of the capacity is offered before and after an overload.
	normalMultiple     = 0.5
	afterSeconds       = 4
	minGoodputPercent  = 85
	maxRecoverySeconds = 2
	// limitRowPrefix marks the line that runLimitSuite collects.
	limitRowPrefix = "row\t"
	limitRowHeader = "cap2\tcap\tx\tmean\tworst\trefused\ttimeouts\terrors\telect\tnormal\tverdict"
)

// limitRun is a load whose overload or fault lasts from baseSeconds to endSecond.
type limitRun struct {
	*run
	heavy                 *heavyLoad
	endSecond, lastSecond int
	// verifyErr is nil if the answers were verified.
	verifyErr error
	// clientCPUPercent is the use of the clients' CPUs until endSecond. Near 100, the clients limit the figures.
	clientCPUPercent float64
}

// generateLoad offers otherMultiple of the capacity before baseSeconds and after endSecond.
func (l *limitRun) generateLoad(otherMultiple float64, inject injector) {
	// Clients that connect and learn the leaders at the full rate would leave a backlog in the base load.
	const warmUpMultiple = 0.1
	config := l.buildLimitConfig(warmUpMultiple*l.saturation.rate, l.lastSecond)
	onset, end := baseSeconds*time.Second, time.Duration(l.endSecond)*time.Second
	config.Surges = []loadgen.Surge{
		{From: -config.WarmUp / 2, To: onset, Factor: otherMultiple / warmUpMultiple},
		{From: onset, To: end, Factor: l.multiple / warmUpMultiple},
		{From: end, To: config.Duration, Factor: otherMultiple / warmUpMultiple},
	}
	processIDs := []int{os.Getpid()}
	if l.proxy != nil && l.proxyCPUs == "" {
		processIDs = append(processIDs, l.proxy.Process.Pid)
	}
	l.heavy, l.verifyErr = l.runLimitLoad(config, l.clientCount, func() {
		l.scheduleAction(baseSeconds, func() error { return inject(l.run, float64(l.lastSecond)) })
		l.scheduleAction(baseSeconds, func() error {
			before, beforeErr := cputime.SumSeconds(processIDs)
			sleepErr := l.sleepUntil(float64(l.endSecond))
			after, afterErr := cputime.SumSeconds(processIDs)
			l.clientCPUPercent = 100 * (after - before) / float64((l.endSecond-baseSeconds)*runtime.GOMAXPROCS(0))
			return errors.Join(beforeErr, sleepErr, afterErr)
		})
	})
	l.printOutcomes(l.heavy, l.lastSecond)
}

func measureOverloadLimit(r *run) error {
	endSecond := baseSeconds + cmp.Or(r.seconds, 6)
	l := &limitRun{run: r, endSecond: endSecond, lastSecond: endSecond + afterSeconds}
	l.generateLoad(normalMultiple, func(*run, float64) error { return nil })
	return l.printVerdict(l.findNormalSeconds(endSecond, l.lastSecond), min(minGoodputPercent, 95*r.multiple))
}

// measureFaultLimit requires a normal latency after the start of a fault, and after its end unless faultSeconds is 0.
func measureFaultLimit(inject injector, faultSeconds int) func(*run) error {
	return func(r *run) error {
		lastSecond := baseSeconds + max(cmp.Or(r.seconds, 7), faultSeconds+afterSeconds)
		l := &limitRun{run: r, endSecond: lastSecond, lastSecond: lastSecond}
		l.generateLoad(r.multiple, inject)
		changeSecond := baseSeconds + faultSeconds
		return l.printVerdict(max(l.findNormalSeconds(baseSeconds, changeSecond), l.findNormalSeconds(changeSecond, lastSecond)), 0)
	}
}

// sumBaseOutcomes omits the last second, whose operations may be in flight when the overload or fault begins.
func (l *limitRun) sumBaseOutcomes() *outcomeCounts { return l.heavy.sumOutcomes(0, baseSeconds-1) }

// findNormalSeconds returns the time from fromSecond after which, until toSecond, every half second
// has no failure and a p90 within 1.5 times the p99 of the base load. It is infinite if the last has not.
func (l *limitRun) findNormalSeconds(fromSecond, toSecond int) (seconds float64) {
	maxMs := 1.5 * getPercentileMs(l.sumBaseOutcomes().successMicros, 99)
	for second := float64(fromSecond); second < float64(toSecond); second += 0.5 {
		counts := sumOutcomes(l.heavy.logs, second, second+0.5)
		if counts.countOffered() == 0 || counts.countUncontendedFailures() > 0 || getPercentileMs(counts.successMicros, 90) > maxMs {
			seconds = second + 0.5 - float64(fromSecond)
		}
	}
	if seconds > 0 && seconds == float64(toSecond-fromSecond) {
		return math.Inf(1)
	}
	return seconds
}

// printVerdict returns an error only for a wrong answer or a failure to measure.
func (l *limitRun) printVerdict(normalSeconds, minPercent float64) error {
	if l.verifyErr != nil && !errors.Is(l.verifyErr, errNotDrained) {
		return l.verifyErr
	}
	capacity := l.saturation
	base, during, all := l.sumBaseOutcomes(), l.heavy.sumOutcomes(baseSeconds, l.endSecond), l.heavy.sumOutcomes(0, l.lastSecond)
	capacityCount := capacity.rate * float64(l.endSecond-baseSeconds)
	offeredMultiple, meanPercent := float64(during.countOffered())/capacityCount, 100*float64(during.completedCount)/capacityCount
	worstPercent := math.Inf(1)
	for second := baseSeconds; second < l.endSecond; second++ {
		worstPercent = min(worstPercent, 100*float64(l.heavy.sumOutcomes(second, second+1).completedCount)/capacity.rate)
	}
	refusalCount := all.refusalMicros.TotalCount() - all.lateRefusalCount
	errorCount := all.countUncontendedFailures() - refusalCount - all.timeoutCount
	electionCount := l.countChanges(0, float64(l.lastSecond)).elections

	var misses []string
	for name, isMissed := range map[string]bool{
		"capacity":   capacity.ownRate < minCapacityShare*capacity.twoClientRate,
		"base":       base.countUncontendedFailures() > 0,
		"goodput":    worstPercent < minPercent,
		"timeouts":   all.timeoutCount > 0,
		"errors":     errorCount > 0,
		"normal":     normalSeconds > maxRecoverySeconds,
		"unverified": l.verifyErr != nil,
	} {
		if isMissed {
			misses = append(misses, name)
		}
	}
	slices.Sort(misses)
	verdict := cmp.Or(strings.Join(misses, ","), "met")
	// A generator that skips operations has tested a lower multiple.
	rateNote, rateMark := "kept", ""
	if offeredMultiple < 0.95*l.multiple {
		rateNote, rateMark = "NOT kept", "!"
	}
	fmt.Printf("capacity %.0f/s (2 clients %.0f, %d clients %.0f) | base %s | offered %.1fx, rate %s, clients' CPU %.0f%% | goodput %.0f%%, worst %.0f%% | %s"+
		" | refused %d, p99 %.0f ms | timeouts %d | errors %d %v | elections %d | normal after %.1f s | %s\n",
		capacity.rate, capacity.twoClientRate, l.clientCount, capacity.ownRate, base.formatLatency(), offeredMultiple, rateNote, l.clientCPUPercent,
		meanPercent, worstPercent, during.formatLatency(), refusalCount, getPercentileMs(all.refusalMicros, 99), all.timeoutCount, errorCount, all.otherFailures,
		electionCount, normalSeconds, verdict)
	l.observer.printCauses()
	fmt.Printf("%s%s\t%s\t%.1f%s\t%.0f%%\t%.0f%%\t%s\t%s\t%s\t%d\t%.1f\t%s\n", limitRowPrefix, formatCount(capacity.twoClientRate), formatCount(capacity.rate),
		offeredMultiple, rateMark, meanPercent, worstPercent, formatCount(float64(refusalCount)), formatCount(float64(all.timeoutCount)), formatCount(float64(errorCount)),
		electionCount, normalSeconds, abbreviateMisses(misses))
	results.addResult("missed requirements", result{measured: float64(len(misses)), hasLimit: true, isMet: len(misses) == 0})
	return nil
}

// abbreviateMisses returns the initials of misses, which differ.
func abbreviateMisses(misses []string) (initials string) {
	for _, name := range misses {
		initials += strings.ToUpper(name[:1])
	}
	return cmp.Or(initials, "met")
}

func formatCount(count float64) string {
	if count >= 10_000 {
		return fmt.Sprintf("%.0fk", count/1000)
	}
	return fmt.Sprintf("%.0f", count)
}
