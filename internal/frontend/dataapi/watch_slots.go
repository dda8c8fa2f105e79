package dataapi

import (
	"context"
	"errors"
	"sync"
)

var errWatchEvicted = errors.New("the server has its limit of Watch streams, and this one's caller has closed its side of the connection")

// watchSlots limits the streams of Watch. An HTTP/1 caller that has closed its connection looks like one that has only
// shut down its sending side, until a later write fails. Such a stream continues, but gives its slot to any new one.
type watchSlots struct {
	mutex sync.Mutex
	slots map[*watchSlot]struct{}
}

type watchSlot struct {
	// input ends with the caller's side of the connection.
	input  context.Context
	cancel context.CancelCauseFunc
	// isSending prevents an eviction, since a blocked write keeps the stream's memory. The mutex of watchSlots guards it.
	isSending bool
}

func (s *watchSlots) tryAcquire(slot *watchSlot, maxCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for other := range s.slots {
		if len(s.slots) >= maxCount && other.input.Err() != nil && !other.isSending {
			other.cancel(errWatchEvicted)
			delete(s.slots, other)
		}
	}
	if len(s.slots) >= maxCount {
		return false
	}
	if s.slots == nil {
		s.slots = map[*watchSlot]struct{}{}
	}
	s.slots[slot] = struct{}{}
	return true
}

// setSending reports whether slot is still held.
func (s *watchSlots) setSending(slot *watchSlot, isSending bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot.isSending = isSending
	_, isHeld := s.slots[slot]
	return isHeld
}

func (s *watchSlots) release(slot *watchSlot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.slots, slot)
}
