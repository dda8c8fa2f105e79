package storage

// A pread occupies one of the runtime's processors until the disk answers, so a few of them delay the flusher and
// apply, and each costs a notification of the device and a wake-up. Linux AIO submits a batch with one of each.
// journal/archive-benchmarks.md has the measurements.

import (
	"fmt"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// aioRequest is struct iocb of linux/aio_abi.h. The blank fields stay 0, which as the opcode means a pread.
type aioRequest struct {
	data           uint64
	_, _           uint32
	_              uint16
	_              int16
	descriptor     uint32
	address, count uint64
	offset         int64
	_              uint64
	_, _           uint32
}

// aioEvent is struct io_event. result is a count of bytes, or a negated errno.
type aioEvent struct {
	data   uint64
	_      uint64
	result int64
	_      int64
}

// aioContext has no request in flight while it is in idleContexts.
type aioContext struct {
	id       uintptr
	requests [maxBatchReads]aioRequest
	pointers [maxBatchReads]*aioRequest
	events   [maxBatchReads]aioEvent
}

// idleContexts are at most as many as the batches that were ever concurrent. None is destroyed, which takes milliseconds.
var idleContexts struct {
	sync.Mutex
	list []*aioContext
}

// acquireContext returns nil if the kernel refuses, as it does beyond fs.aio-max-nr.
func acquireContext() *aioContext {
	idleContexts.Lock()
	defer idleContexts.Unlock()
	if len(idleContexts.list) > 0 {
		context := idleContexts.list[len(idleContexts.list)-1]
		idleContexts.list = idleContexts.list[:len(idleContexts.list)-1]
		return context
	}
	context := &aioContext{}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxBatchReads, uintptr(unsafe.Pointer(&context.id)), 0); errno != 0 {
		return nil
	}
	return context
}

func (c *aioContext) release() {
	idleContexts.Lock()
	defer idleContexts.Unlock()
	idleContexts.list = append(idleContexts.list, c)
}

func (osFS) readBatch(reads []fileRead) {
	for index := range reads {
		reads[index].buffer = reads[index].buffer[:0:len(reads[index].buffer)]
	}
	context := acquireContext()
	if context == nil {
		return
	}
	defer context.release()
	// The kernel knows the buffers only by their addresses.
	var pinner runtime.Pinner
	defer pinner.Unpin()
	descriptors := make(map[string]int, len(reads))
	requestCount := 0
	for index, read := range reads {
		descriptor, isOpen := descriptors[read.path]
		if !isOpen {
			var err error
			descriptor, err = unix.Open(read.path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
			if err != nil {
				continue
			}
			defer unix.Close(descriptor)
			descriptors[read.path] = descriptor
		}
		start := unsafe.SliceData(read.buffer)
		pinner.Pin(start)
		context.requests[requestCount] = aioRequest{
			data: uint64(index), descriptor: uint32(descriptor), offset: read.offset,
			address: uint64(uintptr(unsafe.Pointer(start))), count: uint64(cap(read.buffer)),
		}
		context.pointers[requestCount] = &context.requests[requestCount]
		requestCount++
	}
	for _, event := range context.runRequests(requestCount) {
		reads[event.data].buffer = reads[event.data].buffer[:max(event.result, 0)]
	}
}

// runRequests returns an event for each request that the kernel has accepted.
func (c *aioContext) runRequests(requestCount int) []aioEvent {
	acceptedCount, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, uintptr(requestCount), uintptr(unsafe.Pointer(&c.pointers)))
	if errno != 0 {
		return nil
	}
	for pending := c.events[:acceptedCount]; len(pending) > 0; {
		pendingCount := uintptr(len(pending))
		eventCount, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, c.id, pendingCount, pendingCount, uintptr(unsafe.Pointer(&pending[0])), 0, 0)
		switch errno {
		case 0:
			pending = pending[eventCount:]
		case unix.EINTR:
		default:
			// The kernel could still write to the buffers, so the caller must not reuse them.
			panic(fmt.Sprintf("io_getevents with %d reads in flight: %v", len(pending), errno))
		}
	}
	return c.events[:acceptedCount]
}
