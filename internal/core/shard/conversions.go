package shard

// A plain key cannot become an account while a link carries one of its transfers, and a busy payer always has one.
// So once its conversion was refused, the leader sends its new payments through the two-phase commit, which leaves nothing to refund.
// The links then drain, and the caller's retry applies. No payment waits for that.

import "time"

const (
	// conversionDuration exceeds a router's delay between two attempts.
	conversionDuration = 5 * time.Second
	// maxConversions bounds the keys. At the limit all are dropped, and the retries add theirs again.
	maxConversions = 4096
)

// conversions has the time until which a key's payments avoid the links, by the key's hash.
type conversions map[uint64]time.Duration

func (s *Shard) noteRefusedConversion(keyHash uint64) {
	if s.payments.conversions == nil || len(s.payments.conversions) >= maxConversions {
		s.payments.conversions = conversions{}
	}
	s.payments.conversions[keyHash] = s.env.Now + conversionDuration
}

func (s *Shard) isConverting(keyHash uint64) bool {
	expiresAt, found := s.payments.conversions[keyHash]
	return found && s.env.Now < expiresAt
}
