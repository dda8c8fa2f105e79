package outcome

// FindExpiryHorizon returns the lowest horizon that frees as much memory as limitMs would, or false if
// that is none. The horizon never falls, so it should follow the request IDs and not a clock that may be wrong.
func (s *State) FindExpiryHorizon(limitMs int64) (horizonMs int64, found bool) {
	count := s.requests.countExpiredBuckets(limitMs)
	if count == 0 {
		return 0, false
	}
	return (s.requests.buckets[count-1].number + 1) * bucketWidthMs, true
}

// GetAppliedRequestHorizonMs returns a time after every request ID that has or had an outcome.
func (s *State) GetAppliedRequestHorizonMs() int64 {
	latestMs := s.horizonMs
	if count := len(s.requests.buckets); count > 0 {
		latestMs = max(latestMs, s.requests.buckets[count-1].number*bucketWidthMs)
	}
	return latestMs + bucketWidthMs
}

// CountOutcomesBefore counts the outcomes that an expiry at limitMs would drop.
func (s *State) CountOutcomesBefore(limitMs int64) (count int64) {
	for _, expired := range s.requests.buckets[:s.requests.countExpiredBuckets(limitMs)] {
		count += expired.outcomeCount
	}
	return count
}
