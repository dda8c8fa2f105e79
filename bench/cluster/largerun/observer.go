package main

// The two machines after the generators observe the cluster: the first consumes the feed, and the second takes backups.

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

const observationsFileName = "observations.jsonl"

// cursorLine grows with the shard count, and would hide the rest of a command's output.
var cursorLine = regexp.MustCompile(`(?m)^cursor:.*\n`)

// observation is the result of a feed consumer or a backup in one step.
type observation struct {
	Step, Observer, Summary string
	// Violations are the first wrong answers. Error means that the observer did not finish.
	Violations []string
	Error      string
}

// getObserverIndex is negative on a machine that stores data or generates load.
func (m *machine) getObserverIndex() int { return m.index - m.storageCount - m.generatorCount }

func (m *machine) runObserver(ctx context.Context) error {
	steps := schedule{m, m.newRouter()}
	defer steps.router.Close()
	return steps.followSteps(ctx, func(current *step, start time.Time) {
		var err error
		observed := observation{Step: current.Name}
		switch {
		case m.getObserverIndex() == 0 && current.HasFeedConsumer:
			observed.Observer = "feed"
			err = m.consumeFeed(ctx, current, start, &observed)
		case m.getObserverIndex() == 1 && current.BackupSecond > 0:
			observed.Observer = "backup"
			sleepUntil(ctx, current.getTime(start, current.BackupSecond))
			err = m.takeBackup(ctx, current, &observed)
		default:
			return
		}
		if err != nil {
			observed.Error = err.Error()
		}
		m.appendRecord(observationsFileName, observed)
	})
}

// takeBackup also verifies the backup, with a dry run of a restore.
func (m *machine) takeBackup(ctx context.Context, current *step, observed *observation) error {
	directory := filepath.Join(m.dataDirectory, "backup-"+current.Name)
	endpoints := strings.Join(m.listEndpoints(), ",")
	var commandErrors []error
	for _, arguments := range [][]string{{"backup", directory}, {"restore", directory, "--dry-run"}} {
		startedAt := time.Now()
		output, err := m.buildCommand(ctx, "admin", append(arguments, "--endpoints", endpoints)...).CombinedOutput()
		observed.Summary += fmt.Sprintf("%s took %.1f s:\n%s", arguments[0], time.Since(startedAt).Seconds(), cursorLine.ReplaceAll(output, nil))
		commandErrors = append(commandErrors, err)
	}
	return errors.Join(commandErrors...)
}
