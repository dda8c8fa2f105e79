package engine

// GetArchiveRoomForTest returns the room that the node reports in its frames.
func (e *Engine) GetArchiveRoomForTest() uint64 { return e.shardLimits.getArchiveRoom() }
