package shard

// EstimateDataBytes returns the size of the applied state. It may omit one tick's entries.
func (s *Shard) EstimateDataBytes() int64 { return s.machine.estimateDataBytes() }
