package poll

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	stateRunning int32 = iota
	stateBlocked
	stateWoken
)

// Poller serves attached sockets from the one goroutine that calls Wait.
//
// That goroutine blocks in raw system calls, which keep its scheduler slot, so a Poller
// raises GOMAXPROCS by one while it is open. After an ordinary blocking call the runtime
// takes the slot back, and its monitor thread then polls every 20 µs: a third of a lightly
// loaded node's CPU time. The runtime's preemption signal still interrupts a raw call.
type Poller struct {
	*Set
	// wakeEvent is in both epoll instances.
	wakeEvent int
	state     atomic.Int32
}

// New returns a poller with no sockets.
func New() (*Poller, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	promptEpoll, promptErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeEvent, eventErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p := &Poller{Set: newSet(epoll, promptEpoll), wakeEvent: wakeEvent}
	adjustMaxProcs(1)
	// Edge triggering reports every write, so the counter need never be read.
	addErr := p.control(unix.EPOLL_CTL_ADD, wakeEvent, unix.EPOLLIN|unix.EPOLLET, Prompt)
	if err := errors.Join(epollErr, promptErr, eventErr, addErr); err != nil {
		p.Close()
		return nil, os.NewSyscallError("epoll", err)
	}
	return p, nil
}

var maxProcsMutex sync.Mutex

func adjustMaxProcs(delta int) {
	maxProcsMutex.Lock()
	defer maxProcsMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + delta)
}

// Wake ends the current or next Wait. It makes a system call only if Wait is blocked.
func (p *Poller) Wake() {
	if p.state.Swap(stateWoken) != stateBlocked {
		return
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.sockets != nil {
		increment := uint64(1)
		// The call is raw because another Poller's goroutine may make it. It never blocks, and fails only after 2^64 writes.
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeEvent), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
}

// Sleep blocks with microsecond precision, which Go's timers lack in an idle process.
// Packets that arrive meanwhile wake no thread.
func Sleep(duration time.Duration) {
	if duration > 0 {
		timespec := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0) // a signal only ends it early
	}
}

// Wait blocks until a socket is ready, Wake is called or timeout passes, and serves the ready sockets.
func (p *Poller) Wait(timeout time.Duration) {
	timeoutMs := 0
	if timeout > 0 && p.state.CompareAndSwap(stateRunning, stateBlocked) {
		timeoutMs = int((timeout + time.Millisecond - 1) / time.Millisecond)
	}
	p.serveSockets(p.epoll, timeoutMs, maxReadBytesPerWait)
}

// ServeBriefly serves the ready sockets without blocking, and reads little from the deferred ones. A caller
// that is behind would otherwise spend its time on reading requests that it cannot start.
func (p *Poller) ServeBriefly() { p.serveSockets(p.epoll, 0, maxBriefReadBytes) }

// WaitPrompt is Wait without the deferred sockets, whose packets wake no thread meanwhile, and with microsecond
// precision. It returns false if timeout passed with nothing to do.
func (p *Poller) WaitPrompt(timeout time.Duration) bool {
	if p.state.CompareAndSwap(stateRunning, stateBlocked) {
		descriptor, timespec := unix.PollFd{Fd: int32(p.promptEpoll), Events: unix.POLLIN}, unix.NsecToTimespec(int64(max(timeout, 0)))
		count, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptor)), 1, uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
		if count == 0 && p.state.CompareAndSwap(stateBlocked, stateRunning) {
			return false
		}
	}
	p.serveSockets(p.promptEpoll, 0, 0)
	return true
}

func (p *Poller) serveSockets(epoll, timeoutMs, deferredReadBytes int) {
	count := p.collectEvents(epoll, timeoutMs)
	p.state.Store(stateWoken)
	p.serveEvents(count, deferredReadBytes)
	p.state.Store(stateRunning)
}

// Close closes the poller and its sockets. Wait must have returned.
func (p *Poller) Close() {
	adjustMaxProcs(-1)
	p.closeSockets()
	unix.Close(p.epoll)
	unix.Close(p.promptEpoll)
	unix.Close(p.wakeEvent)
}
