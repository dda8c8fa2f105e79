package main

// Each case has a short trigger under a steady load, after which a feedback loop could keep the cluster busy.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/tools/loadgen"
)

func measurePeakFault(inject injector) func(*run) error {
	return func(r *run) error {
		lastSecond := baseSeconds + cmp.Or(r.seconds, 6)
		heavy := r.startHeavyLoad(r.buildHeavyConfig(r.selected.pattern, r.multiple*r.saturation.rate, lastSecond), 0)
		r.scheduleAction(baseSeconds, func() error { return inject(r, float64(lastSecond)) })
		if err := r.finishHeavyLoad(heavy, lastSecond); err != nil {
			return err
		}
		healthy, onset := heavy.sumOutcomes(0, baseSeconds-1), heavy.sumOutcomes(baseSeconds-1, baseSeconds+1)
		steady, all := heavy.sumOutcomes(baseSeconds+1, lastSecond), heavy.sumOutcomes(0, lastSecond)
		changes := r.countChanges(0, float64(lastSecond))
		fmt.Printf("saturation %.0f/s | healthy %s | onset %s | steady %s | refused %d | other %v | takeovers %d, elections %d\n", r.saturation.rate,
			healthy.formatLatency(), onset.formatLatency(), steady.formatLatency(), all.refusalMicros.TotalCount(), all.otherFailures, changes.takeovers, changes.elections)
		checkAtLeast("offered, % of saturation", 100*float64(all.countOffered())/float64(lastSecond)/r.saturation.rate, 95*r.multiple)
		checkAtMost("failed operations", float64(all.countFailures()), 0)
		checkAtMost("p99.9 of the onset, ms", getPercentileMs(onset.successMicros, 99.9), getPercentileMs(healthy.successMicros, 99.9)+15)
		checkRatio("p99 after 1 s", getPercentileMs(steady.successMicros, 99), 1.5, getPercentileMs(healthy.successMicros, 99))
		return nil
	}
}

func (r *run) finishHeavyLoad(heavy *heavyLoad, seconds int) error {
	if err := cmp.Or(r.tasks.Wait(), r.ctx.Err()); err != nil {
		return err
	}
	r.printOutcomes(heavy, seconds)
	return heavy.verifyAnswers(r.ctx)
}

// countReceivedRequests returns the attempts that nodes have answered, refused or relayed so far.
func (r *run) countReceivedRequests(nodes []string) (count float64, err error) {
	for _, node := range r.cluster.Describe().Nodes {
		if !slices.Contains(nodes, node.ID) {
			continue
		}
		response, err := http.Get(node.APIURL + "/metrics")
		if err != nil {
			return 0, err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil {
			return 0, err
		}
		for _, name := range []string{"wqkv_requests_total", "wqkv_overload_refusals_total", "wqkv_relayed_requests_total"} {
			if families[name] == nil {
				return 0, fmt.Errorf("%s reports no metric %s", node.ID, name)
			}
			for _, metric := range families[name].Metric {
				count += metric.GetCounter().GetValue()
			}
		}
	}
	return count, nil
}

// measureOutage counts requests at the survivors: a killed node refuses connections, so it gets none.
func measureOutage(r *run) error {
	const endSecond, lastSecond = baseSeconds + 6, baseSeconds + 12
	killed, survivors := r.splitNodes("n1", "n2", "n3", "n4")
	rate := r.getTailRate()
	heavy := r.startHeavyLoad(r.buildHeavyConfig(spreadPattern, rate, lastSecond), 0)
	var requestCounts [2]float64
	r.scheduleAction(baseSeconds, func() (err error) {
		for _, node := range killed {
			err = errors.Join(err, r.cluster.SignalNode(node, syscall.SIGKILL))
		}
		for index, second := range []float64{baseSeconds + 1, endSecond} {
			var countErr error
			err = errors.Join(err, r.sleepUntil(second))
			requestCounts[index], countErr = r.countReceivedRequests(survivors)
			err = errors.Join(err, countErr)
		}
		for _, node := range killed {
			err = errors.Join(err, r.cluster.RestartNode(node))
		}
		return err
	})
	if err := r.finishHeavyLoad(heavy, lastSecond); err != nil {
		return err
	}
	outage := heavy.sumOutcomes(baseSeconds+1, endSecond)
	printFigure("goodput in the outage, % of offered", 100*float64(outage.completedCount)/float64(outage.countOffered()))
	checkAtMost("requests per operation offered", (requestCounts[1]-requestCounts[0])/float64(outage.countOffered()), 2)
	printFigure("normal latency after the restart, s", findRecoverySeconds(heavy.logs, endSecond, lastSecond, getPercentileMs(heavy.sumOutcomes(0, baseSeconds-1).successMicros, 99)))
	return nil
}

// measurePauseOfAll uses an open loop, in which the pause leaves each client a backlog.
func measurePauseOfAll(r *run) error { return measureSharesAfterPause(r, 100, cmp.Or(r.rate, hotRate)) }

// measurePauseOfAllInClosedLoop shows a client that gets few turns, which an open loop hides by merging more calls.
func measurePauseOfAllInClosedLoop(r *run) error { return measureSharesAfterPause(r, 8, 0) }

// measureSharesAfterPause uses a closed loop if rate is 0.
func measureSharesAfterPause(r *run, clientCount int, rate float64) error {
	const lastSecond = baseSeconds + 15
	config := r.buildHeavyConfig(oneKeyPattern, rate, lastSecond)
	if config.GeneratorCount, config.HotOperation = 1, loadgen.HotUpdate; rate == 0 {
		config.Concurrency = clientCount
	}
	logs := make([]*outcomeLog, clientCount)
	for index := range logs {
		store, err := r.openStore()
		if err != nil {
			return err
		}
		defer store.Close()
		logs[index], config.HotStores = &outcomeLog{}, append(config.HotStores, store)
	}
	config.OnOutcome = func(outcome loadgen.Outcome) {
		if outcome.HotClientIndex >= 0 {
			logs[outcome.HotClientIndex].recordOutcome(outcome)
		}
	}
	heavy, pause := r.startHeavyLoad(config, 0), drawLogUniform(time.Second, 3*time.Second)
	heavy.logs = logs
	r.scheduleAction(baseSeconds, func() error {
		var group errgroup.Group
		for node := range r.admins {
			group.Go(func() error { return r.pauseNode(node, pause) })
		}
		return group.Wait()
	})
	if err := r.finishHeavyLoad(heavy, lastSecond); err != nil {
		return err
	}
	// A client lacks its share while it completes less than half of an equal share of the offered or healthy rate in a second.
	healthy := heavy.sumOutcomes(0, baseSeconds-1)
	minCount := cmp.Or(rate, float64(healthy.completedCount)/(baseSeconds-1)) / float64(clientCount) / 2
	resumeSecond, starvedUntil := baseSeconds+pause.Seconds(), 0.0
	for second := resumeSecond; second+1 <= lastSecond; second += 0.25 {
		if slices.ContainsFunc(logs, func(log *outcomeLog) bool {
			return float64(sumOutcomes([]*outcomeLog{log}, second, second+1).completedCount) < minCount
		}) {
			if starvedUntil = second + 1; second+1.25 > lastSecond {
				starvedUntil = math.Inf(1)
			}
		}
	}
	after := sumOutcomes(logs, resumeSecond+2, lastSecond)
	var counts []int64
	for index := range logs {
		counts = append(counts, sumOutcomes(logs[index:index+1], resumeSecond+2, lastSecond).completedCount)
	}
	fmt.Printf("pause of %v | healthy %s | from 2 s after %s, by client %v\n", pause.Round(time.Millisecond), healthy.formatLatency(), after.formatLatency(), counts)
	checkAtMost("every client has its share after, s", max(starvedUntil-resumeSecond, 0), 2)
	checkAtMost("failed operations", float64(heavy.sumOutcomes(0, lastSecond).countFailures()), 0)
	return nil
}
