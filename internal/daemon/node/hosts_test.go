package node

import "testing"

func TestOnlyRebootOfSameMachineFencesHost(t *testing.T) {
	for _, test := range []struct {
		current, earlier host
		isReboot         bool
	}{
		{host{"a", "machine", "second", "/run"}, host{"a", "machine", "first", "/other"}, true},
		{host{"a", "machine", "first", "/run"}, host{"a", "machine", "first", "/other"}, false},
		{host{"clone", "machine", "second", "/run"}, host{"a", "machine", "first", "/run"}, false},
		{host{"a", "other", "second", "/run"}, host{"a", "machine", "first", "/run"}, false},
		{host{"a", "", "second", "/run"}, host{"a", "", "first", "/run"}, false},
	} {
		if isReboot := test.current.isRebootOf(test.earlier); isReboot != test.isReboot {
			t.Errorf("%+v is a reboot of %+v: %v, expected %v", test.current, test.earlier, isReboot, test.isReboot)
		}
	}
}
