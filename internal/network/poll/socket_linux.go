package poll

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxReadBytesPerWait keeps one sender from starving the others.
	maxReadBytesPerWait = 512 << 10
	// maxBriefReadBytes contains a few times the requests that one iteration of a node starts.
	maxBriefReadBytes = 32 << 10
	// stallTimeout closes a socket whose other end accepts none of its backlog.
	stallTimeout = 10 * time.Second
	// minAckDelay is below the 40 ms for which Linux delays an acknowledgement, by more than a tick of its clock.
	minAckDelay = 25 * time.Millisecond
)

// Socket is the lowest layer of a connection. It is a plain TCP connection until it
// is attached to a Poller; from then on neither Read nor Write blocks.
type Socket struct {
	net.Conn
	poller       atomic.Pointer[Set]
	backlogBytes atomic.Int64
	closed       chan struct{}

	// mutex guards the rest, and keeps descriptor from being closed and reused during a system call.
	mutex      sync.Mutex
	descriptor int
	priority   Priority
	onReadable func()
	pauseBytes int
	events     uint32
	// readBudget is zero once a short read has shown that another would fail.
	readBudget int
	backlog    []byte
	progressAt time.Time
	// readableAt is when the socket last had data.
	readableAt time.Time
}

// WrapConn makes a TCP connection attachable. It must be applied below every other wrapper.
func WrapConn(conn net.Conn) net.Conn { return &Socket{Conn: conn, descriptor: -1} }

// Attach takes the Socket under conn away from the Go runtime's poller, which would otherwise
// wake a thread for every packet. No read or write may be in progress. It returns nil if conn has no open Socket.
func (p *Set) Attach(conn net.Conn, priority Priority) *Socket {
	s, found := FindLayer[*Socket](conn)
	if !found {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tcp, isTCP := s.Conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	descriptor := -1
	if raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return nil
	}
	s.priority = priority
	if p.addSocket(descriptor, s) != nil {
		unix.Close(descriptor)
		return nil
	}
	s.descriptor, s.closed = descriptor, make(chan struct{})
	s.poller.Store(p)
	tcp.Close()
	return s
}

// Watch makes Poller.Wait call onReadable whenever there is data or an error to read, and returns
// a channel that closes with the socket. If pauseBytes is positive, reading pauses while the backlog exceeds it.
func (s *Socket) Watch(onReadable func(), pauseBytes int) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.onReadable, s.pauseBytes = onReadable, pauseBytes
	// A new socket is writable, so this causes one call for the bytes that upper layers have read ahead.
	s.setEvents(unix.EPOLLIN | unix.EPOLLOUT)
	return s.closed
}

func (s *Socket) setEvents(events uint32) {
	if events != s.events && s.descriptor >= 0 {
		s.events = events
		if s.poller.Load().modifySocket(s.descriptor, events, s.priority) != nil {
			s.closeAttached()
		}
	}
}

func (s *Socket) updateEvents() {
	var events uint32
	if s.onReadable != nil && (s.pauseBytes == 0 || len(s.backlog) <= s.pauseBytes) {
		events = unix.EPOLLIN
	}
	if len(s.backlog) > 0 || s.events&unix.EPOLLOUT != 0 {
		events |= unix.EPOLLOUT
	}
	s.backlogBytes.Store(int64(len(s.backlog)))
	s.setEvents(events)
}

func (s *Socket) handleEvents(events uint32, deferredReadBytes int, now time.Time) {
	s.mutex.Lock()
	if events&unix.EPOLLOUT != 0 {
		if count := s.writeNow(s.backlog); count > 0 {
			s.backlog, s.progressAt = s.backlog[count:], now
		}
		if len(s.backlog) == 0 {
			s.backlog = nil
			s.setEvents(s.events &^ unix.EPOLLOUT)
		}
		s.updateEvents()
	}
	s.readBudget = 0
	if events&^unix.EPOLLOUT != 0 {
		s.readBudget = [...]int{Prompt: maxReadBytesPerWait, Deferred: deferredReadBytes}[s.priority]
		s.readableAt = now
	}
	onReadable := s.onReadable
	s.mutex.Unlock()
	if onReadable != nil {
		onReadable()
	}
}

// Read is called only from the callback of Watch once the socket is attached.
func (s *Socket) Read(buffer []byte) (int, error) {
	if s.poller.Load() == nil {
		return s.Conn.Read(buffer)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	if s.readBudget <= 0 {
		return 0, ErrWouldBlock
	}
	buffer = buffer[:min(len(buffer), s.readBudget)]
	count, err := s.performIO(unix.SYS_RECVFROM, buffer)
	if s.readBudget -= count; count < len(buffer) {
		s.readBudget = 0
	}
	switch {
	case err == unix.EAGAIN:
		return 0, ErrWouldBlock
	case err != 0:
		return 0, os.NewSyscallError("read", err)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// Write keeps what an attached socket does not accept at once. The caller bounds CountQueuedBytes.
func (s *Socket) Write(data []byte) (int, error) {
	if s.poller.Load() == nil {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := data
	if len(s.backlog) == 0 {
		if remaining = data[s.writeNow(data):]; len(remaining) > 0 {
			s.progressAt = time.Now()
		}
	}
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	if len(remaining) > 0 {
		s.backlog = append(s.backlog, remaining...)
		s.updateEvents()
	}
	return len(data), nil
}

// writeNow returns the number of bytes that the kernel took, and closes the socket on an error.
func (s *Socket) writeNow(data []byte) int {
	if len(data) == 0 || s.descriptor < 0 {
		return 0
	}
	if time.Since(s.readableAt) > minAckDelay {
		s.delayAcks()
	}
	count, err := s.performIO(unix.SYS_SENDTO, data)
	if err != 0 && err != unix.EAGAIN {
		s.closeAttached()
	}
	return count
}

// delayAcks lets the acknowledgement of the next reply wait for the next write. Once a delayed acknowledgement
// has timed out, Linux sends the following ones at once, each in a packet of its own.
func (s *Socket) delayAcks() {
	var isQuick int32
	// A failure only costs that packet.
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(s.descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}

// performIO reads or writes through a raw system call, for the reason given at Poller.
func (s *Socket) performIO(call uintptr, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// CountQueuedBytes returns the size of the backlog.
func (s *Socket) CountQueuedBytes() int { return int(s.backlogBytes.Load()) }

// GetSegmentBytes returns the maximum segment size that TCP now uses, or 0 unless the socket is attached and open.
func (s *Socket) GetSegmentBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segmentBytes, err := unix.GetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	if err != nil {
		return 0
	}
	return segmentBytes
}

func (s *Socket) closeIfStalled(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.backlog) > 0 && now.Sub(s.progressAt) > stallTimeout {
		s.closeAttached()
	}
}

// Close discards the backlog.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.poller.Load() == nil {
		return s.Conn.Close()
	}
	s.closeAttached()
	return nil
}

func (s *Socket) closeAttached() {
	if s.descriptor >= 0 {
		s.poller.Load().removeSocket(s.descriptor, s.priority)
		unix.Close(s.descriptor)
		s.descriptor, s.backlog = -1, nil
		s.backlogBytes.Store(0)
		close(s.closed)
	}
}
