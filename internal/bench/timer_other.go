//go:build !linux

package bench

import "time"

type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (*preciseTimer) close() {}
