package health

import "fmt"

// Describe returns the state and its cause, such as "slow (slow disk)".
func (v Verdict) Describe() string {
	if v.State == Healthy {
		return v.State.String()
	}
	return fmt.Sprintf("%s (%s)", v.State, v.Cause)
}
