package fault

import (
	"context"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/network/poll"
)

// maxPreciseSleep is the longest gap that needs more than the millisecond resolution of Go's timers.
const maxPreciseSleep = 3 * time.Millisecond

// RepeatStalls calls stall, which must block for its argument, until ctx ends or stall fails.
func (p StallPattern) RepeatStalls(ctx context.Context, stall func(time.Duration) error) error {
	for random := newRandom(); ; {
		gap, duration := p.DrawCycle(random)
		if gap <= maxPreciseSleep {
			poll.Sleep(gap)
		} else {
			timeutil.Sleep(ctx, gap)
		}
		if ctx.Err() != nil {
			return nil
		}
		if err := stall(duration); err != nil {
			return err
		}
	}
}

// startStalls stalls this process until ctx ends.
func (p StallPattern) startStalls(ctx context.Context) error {
	timer, err := newResumeTimer()
	if err != nil {
		return err
	}
	go func() {
		defer timer.deleteTimer()
		_ = p.RepeatStalls(ctx, timer.stallProcess) // the calls fail only for an invalid timer
	}()
	return nil
}
