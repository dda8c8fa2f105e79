package main

// Stalls are signals from this process, so that they apply to any build of the server.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	injection "bunting.example/wqkv/internal/daemon/fault"
)

func (r *run) pauseNode(node string, duration time.Duration) error {
	if err := r.cluster.SignalNode(node, syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(duration)
	return r.cluster.SignalNode(node, syscall.SIGCONT)
}

func pauseOnce(shortest, longest time.Duration) injector {
	return func(r *run, _ float64) error {
		duration := drawLogUniform(shortest, longest)
		fmt.Println("pause of", duration.Round(time.Millisecond))
		return r.pauseNode(victim, duration)
	}
}

func stallNodes(pattern injection.StallPattern, nodes ...string) injector {
	return func(r *run, lastSecond float64) error {
		ctx, cancel := context.WithDeadline(r.ctx, r.getTime(lastSecond))
		defer cancel()
		var group errgroup.Group
		for _, node := range nodes {
			group.Go(func() error {
				return pattern.RepeatStalls(ctx, func(duration time.Duration) error { return r.pauseNode(node, duration) })
			})
		}
		return group.Wait()
	}
}

func stallVictim(percent float64) injector {
	return stallNodes(injection.StallPattern{Percent: percent, Duration: injection.DefaultDurationRange}, victim)
}

func stallAllNodes(r *run, lastSecond float64) error {
	pattern := injection.StallPattern{Percent: 2, Duration: injection.DurationRange{Min: time.Millisecond, Max: 10 * time.Millisecond}}
	return stallNodes(pattern, slices.Collect(maps.Keys(r.admins))...)(r, lastSecond)
}
