// Package damping limits flapping, as BGP's route flap damping does: each change adds a penalty
// that decays, and the penalty suppresses further changes. It reads no clock.
//
// A change's penalty decays in one step, after Window. A gradual decay cannot both admit
// MaxPenalty changes at once and admit no more in any Window: see journal/damping.md.
package damping

import "time"

const (
	// MaxPenalty is the number of changes that a Damper admits in any Window.
	MaxPenalty = 4
	// Window is the time for which a change counts.
	Window = 5 * time.Minute
)

// Damper records the recent changes of one thing. Its zero value has no penalty.
type Damper struct {
	// expiresAt is the end of each change's Window, newest first.
	expiresAt [MaxPenalty]time.Duration
}

// AddPenalty records a change.
func (d *Damper) AddPenalty(now time.Duration) {
	copy(d.expiresAt[1:], d.expiresAt[:])
	d.expiresAt[0] = now + Window
}

// GetAdmissionTime returns the time from which changeCount more changes stay within MaxPenalty.
func (d *Damper) GetAdmissionTime(changeCount int) time.Duration {
	return d.expiresAt[MaxPenalty-changeCount]
}

// ComputeBackoff returns initial, doubled for each change that counts at now.
func (d *Damper) ComputeBackoff(initial, now time.Duration) time.Duration {
	for _, expiresAt := range d.expiresAt {
		if now < expiresAt {
			initial *= 2
		}
	}
	return initial
}
