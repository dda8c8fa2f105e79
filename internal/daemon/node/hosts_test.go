package node

import "testing"

func TestOnlyRebootOfSameMachineFencesHost(t *testing.T) {
	for _, test := range []struct {
		current, earlier host
		isReboot         bool
	}{
		{host{"a", "machine", "hardware", "second", "/run"}, host{"a", "machine", "hardware", "first", "/other"}, true},
		{host{"a", "machine", "hardware", "first", "/run"}, host{"a", "machine", "hardware", "first", "/other"}, false},
		{host{"clone", "machine", "hardware", "second", "/run"}, host{"a", "machine", "hardware", "first", "/run"}, false},
		{host{"a", "other", "hardware", "second", "/run"}, host{"a", "machine", "hardware", "first", "/run"}, false},
		{host{"a", "", "hardware", "second", "/run"}, host{"a", "", "hardware", "first", "/run"}, false},
		{host{"a", "machine", "other", "second", "/run"}, host{"a", "machine", "hardware", "first", "/run"}, false},
		{host{"a", "machine", "", "second", "/run"}, host{"a", "machine", "", "first", "/run"}, false},
	} {
		if isReboot := test.current.isRebootOf(test.earlier); isReboot != test.isReboot {
			t.Errorf("%+v is a reboot of %+v: %v, expected %v", test.current, test.earlier, isReboot, test.isReboot)
		}
	}
}
