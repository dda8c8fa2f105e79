package dataapi

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// backlogCheckInterval is the resolution of a backlog's timeouts.
const backlogCheckInterval = 20 * time.Millisecond

var (
	backlogRefusal = refusal{command.StatusExhausted, command.RefusalQueueFull, "the stream is overloaded: too many of its operations wait for the key's shard"}
	drainRefusal   = refusal{command.StatusUnavailable, command.RefusalNone, "the server is draining; resend the operation on a new stream"}
)

// admitOperation returns the share with which operation starts, or its refusal. With neither, it has queued the operation.
func (s *operationStream) admitOperation(id flowID, operation queuedOperation) (windowShare, *refusal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	flow := s.window.getFlow(id)
	switch {
	case s.isClosed || !s.drainDeadline.IsZero() && operation.arrivedAt.After(s.drainDeadline):
		return windowShare{}, &drainRefusal
	case s.window.shedOperation(operation.messageTiming, id.isSettling):
		return windowShare{}, &overdueRefusal
	case s.window.canStart(flow):
		return s.window.takeShare(flow, &operation, operation.arrivedAt), nil
	case !s.window.admitToBacklog(flow, &operation):
		return windowShare{}, &backlogRefusal
	}
	s.messageBytes -= operation.getUsage().queuedBytes
	s.window.enqueueOperation(flow, operation)
	s.startServingBacklog(operation.arrivedAt)
	return windowShare{}, nil
}

// shedOperation is the first step of admitOperation, for an operation that settles nothing and has not been decoded.
func (s *operationStream) shedOperation(timing *messageTiming) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.window.shedOperation(timing, false)
}

func (s *operationStream) noteRefusal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.noteRefusal()
}

// deferOperation takes an operation for which the router has no room. In the backlog it stops the receiver, as it does beside a full window.
func (s *operationStream) deferOperation(share windowShare, operation queuedOperation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.meter.Add(operation.getUsage().queuedBytes)
		s.window.deferOperation(share, operation)
		s.startServingBacklog(time.Now())
	}
}

// startServingBacklog requires the mutex.
func (s *operationStream) startServingBacklog(now time.Time) {
	if !s.isServingBacklog {
		s.isServingBacklog = true
		s.checkBacklog(now)
		go s.serveBacklog()
	}
}

// checkBacklog requires the mutex.
func (s *operationStream) checkBacklog(now time.Time) {
	if now.Sub(s.backlogCheckedAt) < backlogCheckInterval {
		return
	}
	s.backlogCheckedAt = now
	s.window.detectStalls(now)
	s.window.allowRetries(now)
	s.window.adjustBacklogLimit(s.meter.Account.HasSpareCapacity())
}

// serveBacklog starts or refuses the queued operations, and returns when there are none.
func (s *operationStream) serveBacklog() {
	starter, ticks := &s.resumer, time.Tick(backlogCheckInterval)
	for batch := make([]dequeuedOperation, 0, permitOperations); ; {
		var isServing bool
		if batch, isServing = s.takeBacklogBatch(batch[:0]); !isServing {
			return
		}
		for index := range batch {
			starter.resumeOperation(&batch[index])
		}
		starter.permit.Release()
		if clear(batch); len(batch) == 0 {
			select {
			case <-ticks:
			case <-s.hasFreeShares:
			}
		}
	}
}

func (s *operationStream) takeBacklogBatch(batch []dequeuedOperation) (_ []dequeuedOperation, isServing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isServingBacklog = !s.isClosed && s.window.backloggedFlows.Len() > 0; !s.isServingBacklog {
		return nil, false
	}
	now := time.Now()
	s.checkBacklog(now)
	batch = s.window.dequeueOperations(batch, now)
	for index := range batch {
		s.meter.Add(-batch[index].getUsage().queuedBytes)
	}
	s.hasCapacity.Signal()
	return batch, true
}
