package node

import (
	"testing"
	"time"
)

func TestClockReadingsNeedSameKernelClock(t *testing.T) {
	record := append(appendKernelTime(nil, time.Minute, []byte("boot 1")), "readings"...)
	if age, rest := cutKernelTime(record, time.Hour, []byte("boot 1")); age != 59*time.Minute || string(rest) != "readings" {
		t.Errorf("the same clock gives the age %v and the readings %q, expected 59m and all readings", age, rest)
	}
	for name, test := range map[string]struct {
		record, clockID []byte
		now             time.Duration
	}{
		"other boot":    {record, []byte("boot 2"), time.Hour},
		"earlier time":  {record, []byte("boot 1"), time.Second},
		"unknown clock": {append(appendKernelTime(nil, 0, nil), "readings"...), nil, time.Hour},
		"no record":     {nil, []byte("boot 1"), time.Hour},
	} {
		if _, rest := cutKernelTime(test.record, test.now, test.clockID); rest != nil {
			t.Errorf("%s: the readings are %q, expected none", name, rest)
		}
	}
}
