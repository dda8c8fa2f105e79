package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputKeepsTheOldestLinesAndCountsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, droppedCount = 1 << 10, 7
		reader, output := io.Pipe()
		writer := NewWriter(output)
		var line, expected []byte
		for index := range maxQueuedBytes/lineBytes + droppedCount {
			line = fmt.Appendf(line[:0], "%0*d\n", lineBytes-1, index)
			expected = append(expected, line...)
			if count, err := writer.Write(line); count != lineBytes || err != nil {
				t.Fatalf("Write returned %d, %v", count, err)
			}
		}
		writer.Flush(time.Second)
		if count := writer.GetDroppedCount(); count != droppedCount {
			t.Errorf("dropped %d lines, expected %d", count, droppedCount)
		}
		go func() {
			writer.Flush(time.Second)
			output.Close()
		}()
		if actual, _ := io.ReadAll(reader); !bytes.Equal(actual, expected[:maxQueuedBytes]) {
			t.Errorf("the output's %d bytes differ from the first %d that were written", len(actual), maxQueuedBytes)
		}
		fmt.Fprintln(writer, "after the close")
		writer.Flush(time.Second)
		if count := writer.GetDroppedCount(); count != droppedCount+1 {
			t.Errorf("dropped %d lines after a failed write, expected %d", count, droppedCount+1)
		}
	})
}
