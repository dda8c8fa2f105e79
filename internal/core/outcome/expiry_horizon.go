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

// getLatestRequestMs returns about the highest timestamp of a request ID that has or had an outcome, or 0.
func (s *State) getLatestRequestMs() int64 {
	if count := len(s.requests.buckets); count > 0 {
		return max(s.horizonMs, s.requests.buckets[count-1].number*bucketWidthMs)
	}
	return s.horizonMs
}

// CountOutcomesBefore counts the outcomes that an expiry at limitMs would drop.
func (s *State) CountOutcomesBefore(limitMs int64) (count int64) {
	for _, expired := range s.requests.buckets[:s.requests.countExpiredBuckets(limitMs)] {
		count += expired.outcomeCount
	}
	return count
}
