package node

// The marker file carries the engine's clock readings to the next process; see engine/inherited_clocks.go.

import (
	"bytes"
	"encoding/binary"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
)

// clockSaveInterval is that of the peers' readings. The next process knows nothing of a peer that started within the last one.
const clockSaveInterval = 100 * time.Millisecond

func appendKernelTime(dst []byte, now time.Duration, clockID []byte) []byte {
	return binary.AppendVarint(codec.AppendBytes(dst, clockID), int64(now))
}

// cutKernelTime returns the age of record and its rest, which is nil unless appendKernelTime began it with the same clock.
func cutKernelTime(record []byte, now time.Duration, clockID []byte) (age time.Duration, rest []byte) {
	reader := codec.NewReader(record)
	savedID, savedAt := reader.Bytes(), time.Duration(reader.Varint())
	if reader.Err() != nil || clockID == nil || !bytes.Equal(savedID, clockID) || savedAt > now {
		return 0, nil
	}
	return now - savedAt, record[len(record)-reader.Len():]
}

// encodeClocks runs on the event loop. The kernel's clock is read last, so the next process never overestimates the age of the readings.
func (l *eventLoop) encodeClocks() []byte {
	age := l.readClock().Monotonic - l.iterationTime
	now, clockID := readKernelClock()
	return append(appendKernelTime(nil, now-age, clockID), l.engine.EncodeClocks()...)
}

func (n *Node) saveClocksPeriodically() {
	for timeutil.Sleep(n.ctx, clockSaveInterval) {
		record, err := queryLoop(n.ctx, n, func(*engine.Engine) ([]byte, error) { return n.loop.encodeClocks(), nil })
		n.marker.mutex.Lock()
		if err == nil && n.marker.file != nil {
			n.marker.file.WriteClocks(record)
		}
		n.marker.mutex.Unlock()
	}
}

// inheritClocks adopts the previous process's readings, and starts to save this one's. It precedes the start of the event loop and of every task.
func (n *Node) inheritClocks() {
	defer n.startTask(n.saveClocksPeriodically)
	if n.marker.file != nil {
		now, clockID := readKernelClock()
		age, encoded := cutKernelTime(n.marker.file.ReadClocks(), now, clockID)
		n.loop.engine.InheritClocks(encoded, age, n.loop.readClock().Monotonic)
	}
}
