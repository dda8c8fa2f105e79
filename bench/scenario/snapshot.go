package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// maxSnapshotDelayMs is what a snapshot may add to the slowest write.
const maxSnapshotDelayMs = 50

// measureSnapshots makes backups one after the other, once the cluster has adapted to addFault. If killsBackup,
// it kills each at a random moment of its rounds instead, and starts the next.
func measureSnapshots(addFault fault, killsBackup bool) func(*run) error {
	return func(r *run) error {
		const startSecond = 8
		lastSecond := startSecond + r.selectSeconds(8, 30)
		counts := map[string]int{}
		var total time.Duration
		r.chooseOrigin(1)
		wallet := r.startWalletAt(r.getTailRate(), lastSecond)
		r.scheduleFault(0, addFault)
		r.scheduleAction(startSecond, func() error {
			for time.Now().Before(r.getTime(float64(lastSecond))) {
				start := time.Now()
				consistency, err := r.runBackup(killsBackup)
				if err != nil {
					return err
				}
				counts[consistency], total = counts[consistency]+1, total+time.Since(start)
				time.Sleep(drawLogUniform(200*time.Millisecond, 400*time.Millisecond))
			}
			return nil
		})
		if err := r.finishRun(wallet); err != nil {
			return err
		}
		before, during := printInterval("before", wallet, 3, startSecond-1), printInterval("backups", wallet, startSecond, lastSecond)
		checkNoFailure(wallet)
		checkAtMost("slowest write, ms", during.Write.MaxMs, before.Write.MaxMs+maxSnapshotDelayMs)
		printFigure("write p99 before, ms", before.Write.P99Ms)
		printFigure("write p99, ms", during.Write.P99Ms)
		printFigure("elections before", float64(r.countChanges(3, startSecond).elections))
		printFigure("elections", float64(r.countChanges(startSecond, float64(lastSecond)).elections))
		if !killsBackup {
			printFigure("consistent snapshots", float64(counts["snapshot"]))
			checkAtMost("weaker backups", float64(counts["transfers"]+counts[""]), 0)
			printFigure("mean duration, s", total.Seconds()/float64(counts["snapshot"]+counts["transfers"]+counts[""]))
		}
		return nil
	}
}

// runBackup returns the backup's consistency.
func (r *run) runBackup(isKilled bool) (string, error) {
	directory := filepath.Join(r.directory, "backup-output")
	defer os.RemoveAll(directory)
	process := exec.CommandContext(r.ctx, r.binaryPath, "backup", directory, "--json", "--endpoints", strings.Join(r.cluster.ListEndpoints(), ","))
	if isKilled {
		if err := process.Start(); err != nil {
			return "", err
		}
		time.Sleep(drawLogUniform(15*time.Millisecond, 60*time.Millisecond))
		_, _ = process.Process.Kill(), process.Wait() // it may have finished
		return "", nil
	}
	output, err := process.Output()
	var result struct {
		Consistency string
		Unmatched   any
	}
	decodeError := json.Unmarshal(output, &result)
	missedPause := result.Consistency == "transfers" && result.Unmatched == nil // the backup is kept, and exits with 3
	if err != nil && !missedPause {
		return "", fmt.Errorf("backup: %w: %s", err, output)
	}
	return result.Consistency, decodeError
}
