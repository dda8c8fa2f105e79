package engine

import "time"

// GetArchiveRoomForTest returns the room that the node reports in its frames.
func (e *Engine) GetArchiveRoomForTest() uint64 { return e.shardLimits.getArchiveRoom() }

// GetMonotonicTime returns the time of the current iteration.
func (e *Engine) GetMonotonicTime() time.Duration { return e.now.Monotonic }

// GetIterationWeight returns the weight that the current iteration has started.
func (e *Engine) GetIterationWeight() int { return e.queue.startedWeight }
