//go:build !linux

package loadgen

import "time"

type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (*preciseTimer) close() {}
