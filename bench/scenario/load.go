package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	defaultLoadFraction = 1.0 / 3
	warmUp              = 2 * time.Second
	// loadKeysPerSecond is a lower bound, from which the start of a run is chosen.
	loadKeysPerSecond = 200_000
	// saturationProcesses generators with saturationConcurrency operations each keep all nodes busy.
	saturationProcesses   = 4
	saturationConcurrency = 2048
	// ratePerProcess keeps the generators well below their own limit.
	ratePerProcess = 250_000
)

// load is a set of generators with one report.
type load struct {
	results []*loadgen.Result
	report  loadgen.Report
}

func (l *load) verifyAnswers(ctx context.Context) (err error) {
	// All generators share one clock.
	if l.report, err = loadgen.Merge(ctx, l.results, loadgen.MergeOptions{ClockError: time.Millisecond}); err == nil && !l.report.Verified {
		err = fmt.Errorf("the answers were not verified: %s %q", l.report.Inconclusive, l.report.Violations)
	}
	return err
}

func (l *load) summarize(fromSecond, toSecond int) loadgen.Summary {
	return loadgen.SummarizeInterval(l.results, fromSecond, toSecond)
}

// chooseOrigin sets second 0 so that generators have time to start, load their keys and warm up.
func (r *run) chooseOrigin(processCount int) {
	lead := 3*time.Second + time.Duration(r.keyCount)*time.Second/loadKeysPerSecond + time.Duration(processCount)*50*time.Millisecond
	r.origin = time.Now().Add(lead + warmUp)
}

// startProcesses runs `wqkv bench` in processCount processes, from second 0.
func (r *run) startProcesses(processCount, seconds int, arguments ...string) *load {
	started, identity := &load{results: make([]*loadgen.Result, processCount)}, time.Now().UnixNano()
	hedging := map[bool]string{true: "on", false: "off"}[r.clientHedging]
	for index := range processCount {
		path := filepath.Join(r.directory, fmt.Sprint(identity, "-", index, ".result"))
		generator := exec.CommandContext(r.ctx, r.binaryPath, slices.Concat([]string{
			"bench", "--endpoints", strings.Join(r.cluster.ListEndpoints(), ","), "--keys", strconv.Itoa(r.keyCount), "--hedging", hedging,
			"--warm-up", warmUp.String(), "--duration", fmt.Sprint(seconds, "s"), "--start-at", r.origin.Add(-warmUp).Format(time.RFC3339Nano),
			"--generator-count", strconv.Itoa(processCount), "--generator-index", strconv.Itoa(index), "--result-file", path,
		}, arguments)...)
		r.tasks.Go(func() (err error) {
			if output, err := generator.CombinedOutput(); err != nil {
				return fmt.Errorf("generator %d: %w: %s", index, err, output[max(len(output)-500, 0):])
			}
			started.results[index], err = loadgen.ReadResultFile(path)
			return err
		})
	}
	return started
}

// startWallet chooses second 0 and starts the open-loop wallet workload at --rate, or else at a fraction of saturation.
func (r *run) startWallet(fraction float64, seconds int) (*load, error) {
	rate, err := r.chooseRate(fraction)
	if err != nil {
		return nil, err
	}
	r.chooseOrigin(1)
	return r.startWalletAt(rate, seconds), nil
}

func (r *run) startWalletAt(rate float64, seconds int) *load {
	return r.startProcesses(1+int(rate/ratePerProcess), seconds, "--rate", fmt.Sprint(rate))
}

func (r *run) chooseRate(fraction float64) (float64, error) {
	if r.rate > 0 {
		fmt.Printf("rate %.0f/s\n", r.rate)
		return r.rate, nil
	}
	saturation, err := r.measureSaturation()
	fmt.Printf("rate %.0f/s of a saturation of %.0f/s\n", fraction*saturation, saturation)
	return fraction * saturation, err
}

// measureSaturation returns the throughput of a closed loop.
func (r *run) measureSaturation() (float64, error) {
	const seconds = 3
	r.chooseOrigin(saturationProcesses)
	closedLoop := r.startProcesses(saturationProcesses, seconds, "--rate", "0", "--concurrency", strconv.Itoa(saturationConcurrency))
	if err := r.tasks.Wait(); err != nil {
		return 0, err
	}
	return closedLoop.summarize(0, seconds).OpsPerSecond, nil
}

func (r *run) openStore() (loadgen.Store, error) {
	return loadgen.OpenClientStore(r.ctx, client.Config{Endpoints: r.cluster.ListEndpoints(), DisableHedging: !r.clientHedging})
}
