package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const (
	samplesFileName = "samples.jsonl"
	adminTimeout    = 2 * time.Second
)

// sample is what a storage machine did during one phase, per second.
type sample struct {
	Step, Phase string
	CPUCount    int
	Rates       map[string]float64
}

// callNode calls an admin method of a local node with a JSON request.
func (m *machine) callNode(ctx context.Context, offset int, method, body string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, m.getURL(m.index, offset)+"/wqkv.v1.Admin/"+method, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Transport{TLSClientConfig: m.tls, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", method, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", method, answer)
	}
	return answer, err
}

// readCounters returns the kernel's counters and the sums of the nodes' counters. It omits what it cannot read.
func (m *machine) readCounters(ctx context.Context, nodes []*exec.Cmd) map[string]float64 {
	counters := map[string]float64{}
	proc, _ := procfs.NewDefaultFS()
	if stat, err := proc.Stat(); err == nil {
		cpu := &stat.CPUTotal
		counters["busy_share"] = (cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal) / float64(runtime.NumCPU())
		counters["context_switches"] = float64(stat.ContextSwitches)
	}
	for offset, node := range nodes {
		process, _ := proc.Proc(node.Process.Pid)
		if stat, err := process.Stat(); err == nil {
			counters["node_cores"] += stat.CPUTime()
		}
		if snmp, err := process.Snmp(); err == nil {
			counters["segments_sent"] = *snmp.OutSegs
		}
		var status struct{ Counters map[string]json.Number }
		if answer, err := m.callNode(ctx, offset, "GetNodeStatus", `{"leaders_only": true}`); err == nil && json.Unmarshal(answer, &status) == nil {
			for name, text := range status.Counters {
				value, _ := text.Float64()
				counters[name] += value
			}
		}
	}
	return counters
}

// recordSamples appends a sample at the end of each phase that this process saw from its start.
func (m *machine) recordSamples(ctx context.Context, current *step, start time.Time, nodes []*exec.Cmd) {
	var previous map[string]float64
	for _, window := range current.listWindows() {
		from := current.getTime(start, window.FromSecond)
		if previous == nil {
			if time.Now().After(from) || !sleepUntil(ctx, from) {
				continue
			}
			previous = m.readCounters(ctx, nodes)
		}
		sleepUntil(ctx, current.getTime(start, window.ToSecond))
		counters, rates := m.readCounters(ctx, nodes), map[string]float64{}
		for name, value := range counters {
			if earlier, isKnown := previous[name]; isKnown && value > earlier {
				rates[name] = float64(int64((value-earlier)*1000)/int64(window.ToSecond-window.FromSecond)) / 1000
			}
		}
		previous = counters
		if err := m.appendSample(sample{current.Name, window.Name, runtime.NumCPU(), rates}); err != nil {
			log.Print(err)
		}
	}
}

func (m *machine) appendSample(added sample) error {
	file, err := os.OpenFile(filepath.Join(m.outputDirectory, samplesFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return json.NewEncoder(file).Encode(added)
}
