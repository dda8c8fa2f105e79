package h2server

// Go polls the network only when a processor has nothing to run, or after 10 ms. A reader with a backlog always has
// something to run, so results, writes and the dating of new input would all wait that long at each step.
// runtime.Gosched does not help, since the goroutine stays runnable. Waiting for a pipe that is already readable does.

import (
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// yieldInterval is the least work between two yields. A yield costs a few system calls.
	yieldInterval = 2 * time.Millisecond
	// minYieldWait keeps the yields away from input that is read promptly.
	minYieldWait = 5 * time.Millisecond
)

// networkYielder has the process's one pipe, which the first yield opens.
var networkYielder struct {
	mutex          sync.Mutex
	reader, writer *os.File
	nextYieldAt    time.Time
}

// yieldIfBehind lets the goroutines that finish requests run first, if the input that arrived at arrivedAt has waited.
// A permit that is held stays so, since another reader would otherwise take the processor.
func yieldIfBehind(arrivedAt, now time.Time) {
	y := &networkYielder
	if now.Sub(arrivedAt) < minYieldWait || !y.mutex.TryLock() {
		return
	}
	defer y.mutex.Unlock()
	startTime := time.Now()
	if startTime.Before(y.nextYieldAt) {
		return
	}
	if y.reader == nil {
		y.reader, y.writer, _ = os.Pipe() // Without a free descriptor there is no yield.
	}
	if y.reader != nil {
		waitForPoller(y.reader, y.writer)
	}
	// On a starved machine a yield is long, and the readers must keep most of the time, or they could never catch up.
	endTime := time.Now()
	y.nextYieldAt = endTime.Add(max(yieldInterval, 2*endTime.Sub(startTime)))
}

// waitForPoller returns after the runtime's next poll of the network. The pipe is empty before and after it.
func waitForPoller(reader, writer *os.File) {
	raw, err := reader.SyscallConn()
	if err != nil {
		return
	}
	var data [1]byte
	isWritten := false
	_ = raw.Read(func(descriptor uintptr) (isDone bool) { // It fails only for a closed pipe.
		if isWritten {
			_, _ = syscall.Read(int(descriptor), data[:]) // The byte is there.
			return true
		}
		_, err := writer.Write(data[:])
		isWritten = true
		return err != nil
	})
}
