package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// maxStatusLines keeps the summary of `wqkv status` and drops most of a large cluster's node table.
const maxStatusLines = 12

// formCluster runs init once every node listens, and logs how long that took.
func (m *machine) formCluster(ctx context.Context) error {
	addresses := make([]string, len(m.nodeNumbers))
	for index, number := range m.nodeNumbers {
		addresses[number] = m.getAddress(index/m.plan.NodesPerMachine, index%m.plan.NodesPerMachine)
	}
	for _, address := range addresses {
		if err := pollUntil(ctx, func() bool {
			conn, err := net.DialTimeout("tcp", address, adminTimeout)
			return err == nil && conn.Close() == nil
		}); err != nil {
			return fmt.Errorf("wait until %s listens: %w", address, err)
		}
	}
	startedAt := time.Now()
	return pollUntil(ctx, func() bool { // a repeated init resumes
		output, err := m.buildCommand(ctx, "admin", append(append([]string{"init"}, addresses...), m.plan.InitFlags...)...).CombinedOutput()
		log.Printf("init of %d nodes ended after %v with error %v: %s", len(addresses), time.Since(startedAt).Round(100*time.Millisecond), err, output[max(len(output)-500, 0):])
		return err == nil
	})
}

// logCommand logs the first lines of a wqkv command's output.
func (m *machine) logCommand(ctx context.Context, arguments ...string) {
	output, _ := m.buildCommand(ctx, "admin", append(arguments, "--endpoints", m.listEndpoints()[0])...).CombinedOutput() // the output has the error
	lines := strings.SplitAfter(string(output), "\n")
	log.Printf("%s:\n%s", strings.Join(arguments, " "), strings.Join(lines[:min(len(lines), maxStatusLines)], ""))
}

// coordinatePhases forces the reweights of a step, and logs where the hot key is after each phase.
func (m *machine) coordinatePhases(ctx context.Context, current *step, start time.Time) {
	for index, window := range current.listWindows() {
		if rate := current.Phases[index].ReweightRate; rate > 0 {
			arguments := []string{
				m.reweightScript, m.getAddress(0, 0), "--certificates", m.certificateDirectory, "--hot-key", current.HotKey,
				"--start-at", strconv.FormatInt(current.getTime(start, window.FromSecond).Unix(), 10),
				"--duration", strconv.Itoa(window.ToSecond - window.FromSecond), "--rate", fmt.Sprint(rate * float64(m.storageCount)),
			}
			go func() {
				output, err := exec.CommandContext(ctx, "python3", arguments...).CombinedOutput() //nolint:gosec // the operator names the script
				log.Printf("reweights ended with error %v: %s", err, output)
			}()
		}
	}
	for _, window := range current.listWindows() {
		if current.HotRate > 0 && sleepUntil(ctx, current.getTime(start, window.ToSecond)) {
			if location, err := m.buildCommand(ctx, "admin", "shard", "show", "--key", current.HotKey, "--json", "--endpoints", m.listEndpoints()[0]).Output(); err == nil {
				log.Printf("hot key after %s: %s", window.Name, strings.Join(strings.Fields(string(location)), ""))
			}
		}
	}
}
