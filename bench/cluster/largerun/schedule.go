package main

// The first generator is the coordinator. For each step it waits until the generators have counted
// themselves as ready, and then writes the start time, which every machine polls.

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
)

const (
	pollInterval = 500 * time.Millisecond
	// startDelay lets every machine poll the start time several times before it.
	startDelay = 3 * time.Second
	// Above maxPromptGenerators, each adds extraStartDelay: 1,000 of them took up to 26 s to read it.
	maxPromptGenerators = 100
	extraStartDelay     = 30 * time.Millisecond
	// The coordinator starts a step without the last generators once the count has not risen for generatorJoinTimeout.
	generatorJoinTimeout = 30 * time.Second
	// stepTimeout ends a machine that hears of no next step. It covers the formation and the largest load.
	stepTimeout = 10 * time.Minute
	// endStepName follows the plan's steps.
	endStepName = "end"
)

type schedule struct {
	*machine
	router *router.Router
}

func buildScheduleKey(stepName, field string) []byte {
	return []byte("largerun/" + stepName + "/" + field)
}

// readNumber returns 0 if the key is missing or cannot be read now.
func (s schedule) readNumber(ctx context.Context, stepName, field string) int64 {
	result, _ := s.router.Do(ctx, &command.Command{Kind: command.Get, Key: buildScheduleKey(stepName, field)})
	number, _ := strconv.ParseInt(string(result.Value), 10, 64)
	return number
}

func (s schedule) addNumber(ctx context.Context, stepName, field string, delta int64) error {
	request := command.Command{
		Kind: command.Add, Key: buildScheduleKey(stepName, field), RequestID: command.NewRequestID(),
		Add: command.AddArguments{Delta: delta, MaxBalance: command.NoMaxBalance, Create: true},
	}
	return pollUntil(ctx, func() bool { _, err := s.router.Do(ctx, &request); return err == nil })
}

func pollUntil(ctx context.Context, isDone func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for !isDone() {
		if !timeutil.Sleep(ctx, pollInterval/2+rand.N(pollInterval)) {
			return ctx.Err()
		}
	}
	return nil
}

func (s schedule) waitForStart(ctx context.Context, stepName string) (time.Time, error) {
	var unixSeconds int64
	if err := pollUntil(ctx, func() bool { unixSeconds = s.readNumber(ctx, stepName, "start"); return unixSeconds != 0 }); err != nil {
		return time.Time{}, fmt.Errorf("wait for the start of step %s: %w", stepName, err)
	}
	return time.Unix(unixSeconds, 0), nil
}

// followSteps calls run for each step of the plan, once its start is known.
func (s schedule) followSteps(ctx context.Context, run func(current *step, start time.Time)) error {
	for index := range s.plan.Steps {
		start, err := s.waitForStart(ctx, s.plan.Steps[index].Name)
		if err != nil {
			return err
		}
		run(&s.plan.Steps[index], start)
	}
	return nil
}

// joinStep counts this generator as ready, and returns the step's start.
func (s schedule) joinStep(ctx context.Context, joined *step) (time.Time, error) {
	if err := s.addNumber(ctx, joined.Name, "ready", 1); err != nil {
		return time.Time{}, err
	}
	if s.getGeneratorIndex() == 0 {
		if err := s.publishStart(ctx, joined); err != nil {
			return time.Time{}, err
		}
	}
	return s.waitForStart(ctx, joined.Name)
}

func (s schedule) publishStart(ctx context.Context, started *step) error {
	readyCount, changedAt := int64(0), time.Now()
	err := pollUntil(ctx, func() bool {
		if count := s.readNumber(ctx, started.Name, "ready"); count > readyCount {
			readyCount, changedAt = count, time.Now()
		}
		return readyCount >= int64(s.countGenerators()) || time.Since(changedAt) > generatorJoinTimeout
	})
	log.Printf("step %s: %d of %d generators are ready", started.Name, readyCount, s.countGenerators())
	if err == nil && started.WaitsForSignal {
		if err = os.WriteFile(filepath.Join(s.outputDirectory, started.Name+".ready"), nil, 0o600); err == nil {
			err = pollUntil(ctx, func() bool { return s.readNumber(ctx, started.Name, "signal") != 0 })
		}
	}
	if err != nil {
		return err
	}
	start := time.Now().Add(startDelay + time.Duration(max(s.countGenerators()-maxPromptGenerators, 0))*extraStartDelay).Round(time.Second)
	log.Printf("step %s: the warm-up starts at Unix time %d", started.Name, start.Unix())
	return s.addNumber(ctx, started.Name, "start", start.Unix())
}

func sleepUntil(ctx context.Context, wakeTime time.Time) bool {
	return timeutil.Sleep(ctx, time.Until(wakeTime))
}
