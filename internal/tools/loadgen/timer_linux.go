package loadgen

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. An idle Go runtime rounds its own timers up
// to a millisecond, which would be added to every latency at a low rate.
type preciseTimer struct {
	descriptor int
	file       *os.File
	buffer     [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleep requires a positive duration.
func (t *preciseTimer) sleep(duration time.Duration) error {
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}
	if err := unix.TimerfdSettime(t.descriptor, 0, &expiry, nil); err != nil {
		return fmt.Errorf("timerfd_settime: %w", err)
	}
	_, err := t.file.Read(t.buffer[:])
	return err
}

func (t *preciseTimer) close() { t.file.Close() }
