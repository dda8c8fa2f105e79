package main

import (
	"context"
	"errors"
	"os"
	"strings"

	"bunting.example/wqkv/bench/internal/affinity"
	"bunting.example/wqkv/bench/internal/cputime"
	"bunting.example/wqkv/internal/tools/loadgen"
)

// deployment is a running cluster with a client.
type deployment struct {
	store      loadgen.Store
	processIDs []int
	stop       func()
}

// startFunc starts a cluster in directory. A deployment returned with an error must still be stopped.
type startFunc func(ctx context.Context, settings *settings, directory string) (*deployment, error)

// measurement is one run of one system.
type measurement struct {
	System string `json:"system"`
	Round  int    `json:"round"`
	// ServerCPUMicros is the CPU time of all five processes per successful operation.
	ServerCPUMicros float64 `json:"server_cpu_us_per_op"`
	loadgen.Report
}

// measureSystem runs the workload once, on a new cluster.
func measureSystem(ctx context.Context, settings *settings, start startFunc) (measurement, error) {
	directory, err := os.MkdirTemp(settings.directory, "cluster-")
	if err != nil {
		return measurement{}, err
	}
	defer os.RemoveAll(directory)
	cluster, err := start(ctx, settings, directory)
	if cluster != nil {
		defer cluster.stop()
		defer cluster.store.Close()
	}
	if err != nil {
		return measurement{}, err
	}
	for index, processID := range cluster.processIDs {
		if err := affinity.PinProcess(processID, strings.Join(settings.cpus.servers[index], ",")); err != nil {
			return measurement{}, err
		}
	}

	var cpuSeconds []float64 // at the end of each second
	var samplingErr error
	config := settings.config
	config.OnSecond = func(loadgen.SecondReport) {
		seconds, err := cputime.SumSeconds(cluster.processIDs)
		cpuSeconds, samplingErr = append(cpuSeconds, seconds), errors.Join(samplingErr, err)
	}
	report, err := loadgen.Run(ctx, config, cluster.store)
	if err := errors.Join(err, samplingErr); err != nil {
		return measurement{}, err
	}
	var operationCount float64
	for _, second := range report.Timeline[1:] {
		operationCount += second.OpsPerSecond
	}
	return measurement{Report: report, ServerCPUMicros: (cpuSeconds[len(cpuSeconds)-1] - cpuSeconds[0]) * 1e6 / max(operationCount, 1)}, nil
}
