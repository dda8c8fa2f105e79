package poll

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// NestedPoller is a poller for a library, which must not change GOMAXPROCS. Its epoll instance
// is a file of the Go runtime's poller, so a waiting goroutine holds no thread.
type NestedPoller struct {
	*Set
	file  *os.File
	raw   syscall.RawConn
	state atomic.Int32
	// eventCount is the result of the latest call of hasEvents, which is a field so that Wait allocates nothing.
	eventCount int
	hasEvents  func(uintptr) bool
}

// NewNested returns a poller with no sockets.
func NewNested() (*NestedPoller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// NewFile passes only a nonblocking descriptor to the runtime's poller, and SetReadDeadline fails on any other.
	flagErr := unix.SetNonblock(epoll, true)
	p := &NestedPoller{Set: newSet(epoll, -1), file: os.NewFile(uintptr(epoll), "epoll")}
	p.raw, err = p.file.SyscallConn()
	if err := errors.Join(flagErr, err, p.file.SetReadDeadline(time.Time{})); err != nil {
		p.Close()
		return nil, err
	}
	p.hasEvents = func(uintptr) bool {
		p.eventCount = p.collectEvents(epoll, 0)
		return p.eventCount > 0
	}
	return p, nil
}

// Wait blocks until a socket is ready, Wake is called or timeout passes, and serves the ready sockets.
func (p *NestedPoller) Wait(timeout time.Duration) {
	p.eventCount = 0
	if timeout > 0 && p.state.Load() == stateRunning {
		_ = p.file.SetReadDeadline(time.Now().Add(timeout)) // fails only after Close
	}
	if timeout > 0 && p.state.CompareAndSwap(stateRunning, stateBlocked) {
		_ = p.raw.Read(p.hasEvents) // the error is the deadline
	} else {
		p.hasEvents(0)
	}
	p.state.Store(stateWoken)
	p.serveEvents(p.eventCount, maxReadBytesPerWait)
	p.state.Store(stateRunning)
}

// Wake ends the current or next Wait. It makes no system call.
func (p *NestedPoller) Wake() {
	if p.state.Swap(stateWoken) == stateBlocked {
		_ = p.file.SetReadDeadline(time.Unix(1, 0)) // fails only after Close
	}
}

// Pause is Sleep for a library: the runtime may give the scheduler slot to another thread meanwhile.
func Pause(duration time.Duration) {
	if duration > 0 {
		timespec := unix.NsecToTimespec(int64(duration))
		_ = unix.Nanosleep(&timespec, nil) // a signal only ends it early
	}
}

// Close closes the poller and its sockets. Wait must have returned.
func (p *NestedPoller) Close() {
	p.closeSockets()
	p.file.Close()
}
