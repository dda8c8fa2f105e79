package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"
)

const (
	samplesFileName = "samples.jsonl"
	tasksFileName   = "tasks.jsonl"
)

// sample is what a machine did during one phase, per second.
type sample struct {
	Step, Phase            string
	MachineIndex, CPUCount int
	IsGenerator            bool
	// FaultGroup is that of a storage machine.
	FaultGroup int
	Rates      map[string]float64
}

// task is the duration of a job that every generator does once, such as loading its keys.
type task struct {
	Name         string
	MachineIndex int
	Seconds      float64
}

// recordSamples appends a sample at the end of each phase that this process saw from its start. A generator has no nodes.
func (m *machine) recordSamples(ctx context.Context, current *step, start time.Time, nodes []*exec.Cmd) {
	var previous map[string]float64
	var previousTime time.Time
	for _, window := range current.listWindows() {
		from := current.getTime(start, window.FromSecond)
		if previous == nil {
			if time.Now().After(from) || !sleepUntil(ctx, from) {
				continue
			}
			previousTime = time.Now()
			previous = m.readCounters(ctx, nodes)
		}
		sleepUntil(ctx, current.getTime(start, window.ToSecond))
		now := time.Now() // later than the phase's end if a delayed node answered the previous reading late
		counters, rates := m.readCounters(ctx, nodes), map[string]float64{}
		for name, value := range counters {
			if earlier, isKnown := previous[name]; isKnown && value > earlier {
				rates[name] = math.Round((value-earlier)*1000/now.Sub(previousTime).Seconds()) / 1000
			}
		}
		previous, previousTime = counters, now
		added := sample{Step: current.Name, Phase: window.Name, MachineIndex: m.index, CPUCount: runtime.NumCPU(), IsGenerator: nodes == nil, Rates: rates}
		if !added.IsGenerator {
			added.FaultGroup = m.getFaultGroup(m.index)
		}
		m.appendRecord(samplesFileName, added)
	}
}

func (m *machine) recordTask(name string, startedAt time.Time) {
	m.appendRecord(tasksFileName, task{name, m.index, time.Since(startedAt).Seconds()})
}

// appendRecord only logs an error, so that a full disk does not end the run.
func (m *machine) appendRecord(fileName string, record any) {
	file, err := os.OpenFile(filepath.Join(m.outputDirectory, fileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		err = errors.Join(json.NewEncoder(file).Encode(record), file.Close())
	}
	if err != nil {
		log.Print(err)
	}
}

// readRecords skips missing files, and lines that a power loss has damaged.
func readRecords[T any](directories []string, fileName string) (records []T) {
	for _, directory := range directories {
		text, _ := os.ReadFile(filepath.Join(directory, fileName))
		for line := range bytes.Lines(text) {
			var decoded T
			if json.Unmarshal(line, &decoded) == nil {
				records = append(records, decoded)
			}
		}
	}
	return records
}
