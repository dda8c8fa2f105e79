package engine

// The kernel's monotonic clock outlasts a process. So a process can take over its predecessor's lower bounds on the
// clocks of other processes, and its last agreed time. It then knows as much as a process that kept running.

import (
	"encoding/binary"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/shard"
)

const (
	// maxEncodedClocks keeps the result of EncodeClocks below 2,700 bytes.
	maxEncodedClocks    = 128
	clockEncodingFormat = 2
)

// listAgreedOffsets returns the offsets that outlast an agreement, in the order of their encoding.
func (c *clusterClock) listAgreedOffsets() []*int64 {
	return []*int64{&c.admission.offsetMs, &c.expiry.offsetMs, &c.earliestMs, &c.latestMs, &c.narrowedLowerMs, &c.narrowedUpperMs}
}

// EncodeClocks returns the last agreed time, and lower bounds on the clocks of this process, of its peers, and then of earlier processes.
// A bound is the last reading with its age at the start of the iteration, both rounded down.
func (e *Engine) EncodeClocks() []byte {
	encoded := codec.AppendBool(codec.AppendBool([]byte{clockEncodingFormat}, e.clock.admission.isSet), e.clock.expiry.isSet)
	encoded = codec.AppendBool(encoded, e.clock.isNarrowed)
	for _, offsetMs := range e.clock.listAgreedOffsets() {
		encoded = binary.AppendVarint(encoded, e.now.Monotonic.Milliseconds()+*offsetMs)
	}
	known := []processClock{{e.bootID, shard.ClockBounds{ReceivedAt: e.now.Monotonic}}}
	var previous []processClock
	for _, peer := range e.peerList {
		clocks := e.getPeerClocks(peer)
		known, previous = append(known, clocks.current), append(previous, clocks.previous)
	}
	var bootIDs []uint64
	for _, clock := range slices.Concat(known, previous, e.clock.inherited) {
		if clock.bootID != 0 && len(bootIDs) < maxEncodedClocks && !slices.Contains(bootIDs, clock.bootID) {
			bootIDs = append(bootIDs, clock.bootID)
			// The next process takes the reading as confirmed, so it gets only the bound that the last one gives.
			reading := clock.getMinimum(clock.bounds.ReceivedAt).value - clock.bounds.UnconfirmedLag
			encoded = binary.AppendVarint(codec.AppendUint64(encoded, clock.bootID), reading.Milliseconds())
			encoded = binary.AppendVarint(encoded, (e.now.Monotonic - clock.bounds.ReceivedAt).Milliseconds())
		}
	}
	return encoded
}

// InheritClocks adopts the result of an earlier process's EncodeClocks, which is at least age old at the monotonic time now.
// It must directly follow New.
func (e *Engine) InheritClocks(encoded []byte, age, now time.Duration) {
	reader, c := codec.NewReader(encoded), e.clock
	if reader.Byte() != clockEncodingFormat {
		return
	}
	c.admission.isSet, c.expiry.isSet, c.isNarrowed, c.isAgreedTimeInherited = reader.Bool(), reader.Bool(), reader.Bool(), true
	for _, offsetMs := range c.listAgreedOffsets() {
		*offsetMs = reader.Varint() - (now - age).Milliseconds()
	}
	for reader.Len() > 0 {
		bootID, reading := reader.Uint64(), time.Duration(reader.Varint())*time.Millisecond
		receivedAt := now - age - time.Duration(reader.Varint())*time.Millisecond
		bounds := shard.ClockBounds{MinOffset: reading - receivedAt, MaxOffset: unboundedOffset, ReceivedAt: receivedAt, ConfirmedReading: max(reading, 1)}
		c.inherited = append(c.inherited, processClock{bootID, bounds})
	}
	if reader.Err() == nil {
		e.clock = c
	}
}

// findInheritedBounds serves only for a process that this one has not heard, since that process's clock may have stopped meanwhile.
func (e *Engine) findInheritedBounds(bootID uint64) (bounds shard.ClockBounds, found bool) {
	for index := range e.clock.inherited {
		if clock := &e.clock.inherited[index]; clock.bootID == bootID {
			return clock.getBounds(e.now.Monotonic), true
		}
	}
	return bounds, false
}
