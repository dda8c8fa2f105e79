package h2server

import (
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

// With one processor, the goroutine that reads a pipe runs only after a poll of the network, or a preemption of the test.
func TestYieldRunsTheGoroutinesThatWaitForInput(t *testing.T) {
	const yieldCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	openPipe := func() (reader, writer *os.File) {
		reader, writer, err := os.Pipe()
		requireNoError(t, err)
		t.Cleanup(func() {
			reader.Close()
			writer.Close()
		})
		return reader, writer
	}
	input, output := openPipe()
	yieldReader, yieldWriter := openPipe()
	var readCount atomic.Int64
	go func() {
		for {
			if _, err := io.CopyN(io.Discard, input, 1); err != nil {
				return
			}
			readCount.Add(1)
		}
	}()
	promptCount := 0
	for index := range int64(yieldCount) {
		_, err := output.Write([]byte{0})
		requireNoError(t, err)
		// The order within one poll is open.
		waitForPoller(yieldReader, yieldWriter)
		waitForPoller(yieldReader, yieldWriter)
		if readCount.Load() > index {
			promptCount++
		}
	}
	if promptCount < yieldCount/2 {
		t.Errorf("%d of %d bytes were read within two yields, expected most", promptCount, yieldCount)
	}
}
