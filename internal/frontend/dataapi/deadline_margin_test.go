package dataapi

import (
	"testing"
	"time"
)

func TestDeadlineLeavesMarginForResponse(t *testing.T) {
	const timeout = 10 * time.Second
	now := time.Unix(1000, 0)
	for remaining, expected := range map[time.Duration]time.Duration{
		2 * time.Second: 1600 * time.Millisecond,
		5 * time.Second: 4500 * time.Millisecond,
		time.Minute:     timeout,
	} {
		if actual := ComputeDeadline(now, now.Add(remaining), timeout).Sub(now); actual != expected {
			t.Errorf("with %v remaining, the deadline is after %v, expected %v", remaining, actual, expected)
		}
	}
}
