//go:build !linux

package node

import "time"

// readKernelClock identifies no clock, so no readings are inherited.
func readKernelClock() (now time.Duration, clockID []byte) { return 0, nil }
