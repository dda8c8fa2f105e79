package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
)

// overloadOptions apply to the cases that have a load pattern.
type overloadOptions struct {
	interfaceNames          []string
	multiples               []float64
	givenSaturation         float64
	clientCount, retryCount int
	timeout                 time.Duration

	// The remaining fields describe the current run of a series.
	selectedInterface clientInterface
	multiple          float64
	saturation        saturation
}

// saturation is the highest goodput per second. Its other figures are 0 with --saturation.
type saturation struct {
	rate, writeRate, memoryMiB float64
	// twoClientRate and ownRate are measured only by measureLimitCapacity, which derives rate from them.
	twoClientRate, ownRate float64
}

func (o *overloadOptions) addOverloadFlags() {
	pflag.StringSliceVar(&o.interfaceNames, "interface", []string{"go"}, "overload: go, stream, grpc, proxy (a stream to it) or proxy-grpc; each case runs with each")
	pflag.Float64SliceVar(&o.multiples, "multiples", []float64{0.9, 2.5, 10}, "overload: multiples of saturation; each case runs at each")
	pflag.Float64Var(&o.givenSaturation, "saturation", 0, "overload: operations per second at saturation; 0: measure it")
	pflag.IntVar(&o.clientCount, "clients", 4, "overload: independent clients that share the load")
	pflag.IntVar(&o.retryCount, "retries", 0, "overload: immediate retries of a refused request")
	pflag.DurationVar(&o.timeout, "timeout", 5*time.Second, "overload: timeout of an operation")
}

func (o *overloadOptions) validateOverloadFlags() error {
	for _, name := range o.interfaceNames {
		if _, isKnown := clientInterfaces[name]; !isKnown {
			return fmt.Errorf("--interface %q must be go, stream, grpc, proxy or proxy-grpc", name)
		}
	}
	if slices.Min(o.multiples) <= 0 || o.clientCount < 1 || o.timeout <= 0 || o.givenSaturation < 0 || o.retryCount < 0 {
		return errors.New("--multiples, --clients and --timeout must be positive, and --saturation and --retries not negative")
	}
	return nil
}

// runSeries measures saturation and then each multiple, all on new clusters, so that one collapse does not affect the next run.
func runSeries(ctx context.Context, o *options, selected scenario) (err error) {
	for _, interfaceName := range o.interfaceNames {
		o.selectedInterface, o.saturation = clientInterfaces[interfaceName], saturation{rate: o.givenSaturation}
		step := selected
		if o.saturation.rate == 0 {
			step.name, step.measure = fmt.Sprintf("%s by %s, saturation", selected.name, interfaceName), measurePatternSaturation
			if selected.measureCapacity != nil {
				step.measure = selected.measureCapacity
			}
			if err := runScenario(ctx, o, step); err != nil {
				return fmt.Errorf("%s: %w", step.name, err)
			}
		}
		multiples := o.multiples
		if selected.losesVictim {
			multiples = []float64{baseMultiple}
		}
		if selected.onlyMultiple != 0 {
			multiples = []float64{selected.onlyMultiple}
		}
		for _, o.multiple = range multiples {
			step.name, step.measure = fmt.Sprintf("%s by %s at %vx", selected.name, interfaceName, o.multiple), selected.measure
			err = errors.Join(err, repeatScenario(ctx, o, step))
		}
	}
	return err
}

// probeSaturation runs a closed loop, or an open one if rate is not 0, and keeps the goodput if it is the highest so far.
func (r *run) probeSaturation(concurrency int, rate float64) error {
	const seconds = 2
	config := r.buildHeavyConfig(r.selected.pattern, rate, seconds)
	config.Concurrency, config.WarmUp = max(concurrency/r.clientCount, 1), warmUp/4
	probe := r.startHeavyLoad(config, 0)
	if err := errors.Join(r.tasks.Wait(), r.ctx.Err()); err != nil {
		return err
	}
	counts := probe.sumOutcomes(0, seconds)
	goodput := float64(counts.completedCount) / seconds
	fmt.Printf("concurrency %d, rate %.0f/s: goodput %.0f/s, p50 %.1f ms, %d failed\n", concurrency, rate, goodput, getPercentileMs(counts.successMicros, 50), counts.countFailures())
	if goodput > r.saturation.rate {
		r.saturation.rate, r.saturation.writeRate = goodput, float64(counts.completedWrites)/seconds
	}
	return probe.verifyAnswers(r.ctx)
}

// measurePatternSaturation takes the highest goodput of two closed loops. Their small batches
// understate it, so open loops follow, each at 1.3 times the best so far, while they keep up.
func measurePatternSaturation(r *run) error {
	if r.selected.losesVictim {
		if err := r.cluster.SignalNode(victim, syscall.SIGKILL); err != nil {
			return err
		}
	}
	err := errors.Join(r.probeSaturation(2048, 0), r.probeSaturation(8192, 0))
	for previous := 0.0; err == nil && r.saturation.rate > 1.2*previous; {
		previous = r.saturation.rate
		err = r.probeSaturation(0, 1.3*previous)
	}
	if err != nil {
		return err
	}
	if r.saturation.rate == 0 {
		return errors.New("no operation succeeded")
	}
	printFigure("saturation, operations/s", r.saturation.rate)
	r.saturation.memoryMiB, err = r.readPeakMemoryMiB()
	return err
}

// readPeakMemoryMiB returns the highest peak resident memory of any node.
func (r *run) readPeakMemoryMiB() (peakMiB float64, err error) {
	for _, node := range r.cluster.Describe().Nodes {
		if r.selected.losesVictim && node.ID == victim {
			continue
		}
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			return 0, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		peakMiB = max(peakMiB, float64(status.VmHWM>>20))
	}
	return peakMiB, nil
}
