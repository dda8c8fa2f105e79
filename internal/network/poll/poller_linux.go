package poll

import (
	"errors"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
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
	// epoll has every socket, and promptEpoll those that are not deferred. Both have wakeEvent.
	epoll, promptEpoll, wakeEvent int
	state                         atomic.Int32
	events                        [128]unix.EpollEvent
	sweepAt                       time.Time

	// mutex guards sockets, which is nil once the descriptors are closed.
	mutex   sync.RWMutex
	sockets map[int32]*Socket
}

// New returns a poller with no sockets.
func New() (*Poller, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	promptEpoll, promptErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeEvent, eventErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p := &Poller{epoll: epoll, promptEpoll: promptEpoll, wakeEvent: wakeEvent, sockets: map[int32]*Socket{}}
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
		_, _ = unix.Write(p.wakeEvent, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // fails only after 2^64 writes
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
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(timeoutMs), 0, 0)
	if errno != 0 {
		count = 0 // the runtime's preemption signal
	}
	p.state.Store(stateWoken)
	for _, event := range p.events[:count] {
		p.mutex.RLock()
		socket := p.sockets[event.Fd]
		p.mutex.RUnlock()
		if socket != nil {
			socket.handleEvents(event.Events, deferredReadBytes)
		}
	}
	if now := time.Now(); now.After(p.sweepAt) {
		p.sweepAt = now.Add(time.Second)
		for _, socket := range p.listSockets() {
			socket.closeIfStalled(now)
		}
	}
	p.state.Store(stateRunning)
}

func (p *Poller) listSockets() []*Socket {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Collect(maps.Values(p.sockets))
}

func (p *Poller) addSocket(descriptor int, socket *Socket) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil {
		return net.ErrClosed
	}
	err := p.control(unix.EPOLL_CTL_ADD, descriptor, 0, socket.priority)
	if err == nil {
		p.sockets[int32(descriptor)] = socket
	}
	return err
}

func (p *Poller) modifySocket(descriptor int, events uint32, priority Priority) error {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.sockets == nil {
		return net.ErrClosed
	}
	return p.control(unix.EPOLL_CTL_MOD, descriptor, events, priority)
}

// control applies operation to the epoll instances that serve priority.
func (p *Poller) control(operation, descriptor int, events uint32, priority Priority) error {
	event := &unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	err := unix.EpollCtl(p.epoll, operation, descriptor, event)
	if priority == Prompt {
		err = errors.Join(err, unix.EpollCtl(p.promptEpoll, operation, descriptor, event))
	}
	return err
}

func (p *Poller) removeSocket(descriptor int, priority Priority) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets != nil {
		// Closing is not enough while a forked child still has the descriptor.
		_ = p.control(unix.EPOLL_CTL_DEL, descriptor, 0, priority)
		delete(p.sockets, int32(descriptor))
	}
}

// Close closes the poller and its sockets. Wait must have returned.
func (p *Poller) Close() {
	p.mutex.Lock()
	adjustMaxProcs(-1)
	sockets := p.sockets
	p.sockets = nil
	unix.Close(p.epoll)
	unix.Close(p.promptEpoll)
	unix.Close(p.wakeEvent)
	p.mutex.Unlock()
	for _, socket := range sockets {
		socket.Close()
	}
}
