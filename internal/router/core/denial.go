package core

import "time"

// denial is a dial in which the node refused the router's credential.
type denial struct {
	err       error
	expiresAt time.Duration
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
