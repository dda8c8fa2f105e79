// Package timeutil has the timer function that the standard library lacks.
package timeutil

import (
	"context"
	"time"
)

// Sleep waits until duration has passed or ctx has ended, and returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
