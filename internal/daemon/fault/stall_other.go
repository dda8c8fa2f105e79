//go:build !linux

package fault

import (
	"errors"
	"time"
)

type resumeTimer struct{}

func newResumeTimer() (*resumeTimer, error)           { return nil, errors.New("stalls require Linux") }
func (*resumeTimer) stallProcess(time.Duration) error { return errors.ErrUnsupported }
func (*resumeTimer) deleteTimer()                     {}
