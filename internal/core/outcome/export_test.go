package outcome

func (s *State) GetHorizonGaps() []horizonGap { return s.horizonGaps }

func (s *State) CountRetainedBytes() int64 { return s.measureUnarchived().MemoryBytes }

func (s *State) CountSeals() int { return len(s.seals) }

const BucketWidthMs = bucketWidthMs
const MaxHorizonGaps = maxHorizonGaps
const MinHorizonGapMs = minHorizonGapMs
