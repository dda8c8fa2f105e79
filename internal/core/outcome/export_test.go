package outcome

func (s *State) GetHorizonGaps() []horizonGap { return s.horizonGaps }

func (s *State) GetFutureRequestHorizonMs() int64 { return s.idempotency.futureRequestHorizonMs }

func (s *State) HasFutureRequestIDs() bool { return s.idempotency.hasFutureRequestIDs() }

func (s *State) CountIdempotencyBytes() int64 { return s.idempotency.getMemoryBytes() }

const BucketWidthMs = bucketWidthMs
const GenerationsPerRetention = generationsPerRetention
const MaxHorizonGaps = maxHorizonGaps
const MinHorizonGapMs = minHorizonGapMs
