package router

import (
	"errors"
	"net/http"
	"time"

	"bunting.example/wqkv/internal/transport"
)

// denialLifetime exceeds the interval between the dials of a busy router. An idle one dials again before it fails a call.
const denialLifetime = 2 * maxDialBackoff

// denial is a dial in which the node refused the router's credential.
type denial struct {
	err       error
	expiresAt time.Duration
}

func isDenial(err error) bool {
	refusal, isRefusal := errors.AsType[*transport.RefusalError](err)
	return isRefusal && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden)
}

// recordDenial ignores Config.Dial, which uses a node's credential: to that node's callers, the shard is unavailable.
func (s *session) recordDenial(dialErr error) {
	if s.router.config.Dial == nil && isDenial(dialErr) {
		s.denial.Store(&denial{dialErr, s.router.now() + denialLifetime})
	} else {
		s.denial.Store(nil)
	}
}

// findDenial returns a member's error if no member is connected and most have refused the
// credential. Each node has its own deny list, so a few refusals must not fail a call.
func (r *route) findDenial(now time.Duration) (err error) {
	deniedCount := 0
	for _, member := range r.candidates[:r.memberCount] {
		if member.conn.Load() != nil {
			return nil
		}
		if latest := member.denial.Load(); latest != nil && now < latest.expiresAt {
			deniedCount, err = deniedCount+1, latest.err
		}
	}
	if 2*deniedCount <= r.memberCount {
		return nil
	}
	return err
}
