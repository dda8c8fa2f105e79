package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"runtime"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// readCounters returns the kernel's counters and the sums of the nodes' counters. It omits what it cannot read.
// A name that ends in _share is in seconds per CPU, and one that ends in _cores in seconds.
func (m *machine) readCounters(ctx context.Context, nodes []*exec.Cmd) map[string]float64 {
	counters := map[string]float64{}
	proc, _ := procfs.NewDefaultFS()
	addKernelCounters(counters, proc)
	for offset, node := range nodes {
		addProcessCounters(counters, proc, node.Process.Pid)
		var status struct{ Counters map[string]json.Number }
		if answer, err := m.callNode(ctx, offset, "GetNodeStatus", `{"leaders_only": true}`); err == nil && json.Unmarshal(answer, &status) == nil {
			for name, text := range status.Counters {
				value, _ := text.Float64()
				counters[name] += value
			}
		}
		if page, err := m.requestNode(ctx, offset, adminTimeout, http.MethodGet, "/metrics", ""); err == nil {
			addLatencyCounters(counters, page)
		}
	}
	return counters
}

func addKernelCounters(counters map[string]float64, proc procfs.FS) {
	if stat, err := proc.Stat(); err == nil {
		cpu, cpuCount := &stat.CPUTotal, float64(runtime.NumCPU())
		counters["user_share"] = (cpu.User + cpu.Nice) / cpuCount
		counters["kernel_share"] = (cpu.System + cpu.IRQ + cpu.SoftIRQ) / cpuCount
		counters["steal_share"] = cpu.Steal / cpuCount
		counters["iowait_share"] = cpu.Iowait / cpuCount
		counters["busy_share"] = counters["user_share"] + counters["kernel_share"] + counters["steal_share"]
		counters["context_switches"] = float64(stat.ContextSwitches)
	}
	devices, _ := blockdevice.NewDefaultFS()
	disks, _ := devices.ProcDiskstats()
	for _, disk := range disks {
		if !strings.HasPrefix(disk.DeviceName, "loop") {
			counters["disk_written_bytes"] += float64(disk.WriteSectors) * 512
		}
	}
}

func addProcessCounters(counters map[string]float64, proc procfs.FS, pid int) {
	process, _ := proc.Proc(pid)
	if stat, err := process.Stat(); err == nil {
		counters["node_cores"] += stat.CPUTime()
		counters["node_user_cores"] += stat.CPUTime() * float64(stat.UTime) / float64(max(stat.UTime+stat.STime, 1))
	}
	if snmp, err := process.Snmp(); err == nil {
		counters["segments_sent"] = *snmp.OutSegs
		counters["segments_retransmitted"] = *snmp.RetransSegs
	}
	threads, _ := proc.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			counters["node_runnable_cores"] += float64(stat.WaitingNanoseconds) / 1e9
		}
	}
}

// addLatencyCounters adds the histograms read, write and flush of a metrics page, as NAME_count, NAME_seconds
// and, for each bucket's upper bound, NAME_above_SECONDS.
func addLatencyCounters(counters map[string]float64, page []byte) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(bytes.NewReader(page))
	for _, familyName := range []string{"wqkv_request_duration_seconds", "wqkv_flush_duration_seconds"} {
		for _, series := range families[familyName].GetMetric() {
			name, histogram := "flush", series.GetHistogram()
			for _, label := range series.GetLabel() {
				if label.GetName() == "class" {
					name = label.GetValue()
				}
			}
			counters[name+"_count"] += float64(histogram.GetSampleCount())
			counters[name+"_seconds"] += histogram.GetSampleSum()
			for _, bucket := range histogram.GetBucket() {
				counters[fmt.Sprint(name, "_above_", bucket.GetUpperBound())] += float64(histogram.GetSampleCount() - bucket.GetCumulativeCount())
			}
		}
	}
}
