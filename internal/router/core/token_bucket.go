package core

import (
	"sync"
	"time"
)

// tokenBucket counts tokens by the time that refills them. The zero tokenBucket is full. Its mutex is taken last.
type tokenBucket struct {
	mutex sync.Mutex
	// fullAt is when time alone will have refilled the bucket.
	fullAt time.Duration
}

// getDeficit returns the refill time of the missing tokens.
func (b *tokenBucket) getDeficit(now time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.fullAt - now
}

// addTokens takes tokens if refillTime is negative.
func (b *tokenBucket) addTokens(refillTime, now time.Duration) {
	if refillTime != 0 {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.fullAt = max(b.fullAt, now) - refillTime
	}
}
