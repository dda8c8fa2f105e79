package poll

import (
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Set is the sockets of a Poller or a NestedPoller, which owns its descriptors.
type Set struct {
	// epoll has every socket, and promptEpoll those that are not deferred. promptEpoll is -1 in a NestedPoller.
	epoll, promptEpoll int
	events             [128]unix.EpollEvent
	sweepAt            time.Time

	// mutex guards sockets, which is nil once the descriptors may be closed.
	mutex   sync.RWMutex
	sockets map[int32]*Socket
}

func newSet(epoll, promptEpoll int) *Set {
	return &Set{epoll: epoll, promptEpoll: promptEpoll, sockets: map[int32]*Socket{}}
}

// collectEvents fills p.events through a raw system call, and returns their number.
func (p *Set) collectEvents(epoll, timeoutMs int) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(timeoutMs), 0, 0)
	if errno != 0 {
		return 0 // the runtime's preemption signal
	}
	return int(count)
}

// serveEvents serves the sockets of the first count events.
func (p *Set) serveEvents(count, deferredReadBytes int) {
	now := time.Now()
	for _, event := range p.events[:count] {
		p.mutex.RLock()
		socket := p.sockets[event.Fd]
		p.mutex.RUnlock()
		if socket != nil {
			socket.handleEvents(event.Events, deferredReadBytes, now)
		}
	}
	if now.After(p.sweepAt) {
		p.sweepAt = now.Add(time.Second)
		for _, socket := range p.listSockets() {
			socket.closeIfStalled(now)
		}
	}
}

func (p *Set) listSockets() []*Socket {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Collect(maps.Values(p.sockets))
}

func (p *Set) addSocket(descriptor int, socket *Socket) error {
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

func (p *Set) modifySocket(descriptor int, events uint32, priority Priority) error {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.sockets == nil {
		return net.ErrClosed
	}
	return p.control(unix.EPOLL_CTL_MOD, descriptor, events, priority)
}

// control applies operation to the epoll instances that serve priority.
func (p *Set) control(operation, descriptor int, events uint32, priority Priority) error {
	event := &unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	err := unix.EpollCtl(p.epoll, operation, descriptor, event)
	if priority == Prompt && p.promptEpoll >= 0 {
		err = errors.Join(err, unix.EpollCtl(p.promptEpoll, operation, descriptor, event))
	}
	return err
}

func (p *Set) removeSocket(descriptor int, priority Priority) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets != nil {
		// Closing is not enough while a forked child still has the descriptor.
		_ = p.control(unix.EPOLL_CTL_DEL, descriptor, 0, priority)
		delete(p.sockets, int32(descriptor))
	}
}

// closeSockets closes the sockets and refuses new ones. Nothing uses the owner's descriptors afterward.
func (p *Set) closeSockets() {
	p.mutex.Lock()
	sockets := p.sockets
	p.sockets = nil
	p.mutex.Unlock()
	for _, socket := range sockets {
		socket.Close()
	}
}
