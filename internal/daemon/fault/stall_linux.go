package fault

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// backupTimerDelay follows the end of a stall.
const backupTimerDelay = time.Second

// resumeTimer sends SIGCONT from kernel timers. With it a process can stop all its threads,
// as a suspended VM's are, and needs no other process to resume it.
//
// The first timer can expire before the process has stopped, so it repeats. The kernel restarts
// it only when its signal is handled: hence signals. SIGSTOP discards a pending SIGCONT, which
// also ends the repeats: hence the second timer.
type resumeTimer struct {
	ids     []int32
	signals chan os.Signal
}

func newResumeTimer() (*resumeTimer, error) {
	// This is struct sigevent, whose zero sigev_notify is SIGEV_SIGNAL.
	event := struct {
		_      uintptr
		signal int32
		_      [60]byte
	}{signal: int32(unix.SIGCONT)}
	timer := &resumeTimer{signals: make(chan os.Signal, 1)}
	for range 2 {
		var id int32
		if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&id))); errno != 0 {
			timer.deleteTimer()
			return nil, fmt.Errorf("create the timer that ends a stall: %w", errno)
		}
		timer.ids = append(timer.ids, id)
	}
	signal.Notify(timer.signals, unix.SIGCONT)
	return timer, nil
}

func (t *resumeTimer) stallProcess(duration time.Duration) error {
	// A signal to this thread stops the process before the call returns, so the timers are still set.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := errors.Join(setTimer(t.ids[1], duration+backupTimerDelay), setTimer(t.ids[0], duration+1)); err != nil {
		return err
	}
	return errors.Join(unix.Tgkill(unix.Getpid(), unix.Gettid(), unix.SIGSTOP), setTimer(t.ids[0], 0), setTimer(t.ids[1], 0))
}

// setTimer makes a timer expire after delay and then every millisecond. A delay of 0 stops it.
func setTimer(id int32, delay time.Duration) error {
	schedule := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay)), Interval: unix.NsecToTimespec(int64(time.Millisecond))}
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(id), 0, uintptr(unsafe.Pointer(&schedule)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (t *resumeTimer) deleteTimer() {
	signal.Stop(t.signals)
	for _, id := range t.ids {
		_, _, _ = unix.Syscall(unix.SYS_TIMER_DELETE, uintptr(id), 0, 0) // fails only for an invalid timer
	}
}
