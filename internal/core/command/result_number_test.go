package command

import (
	"bytes"
	"reflect"
	"testing"
)

func TestNumbersShareTheEncodedVersionField(t *testing.T) {
	released := (&Result{Version: uint64(PhaseRestored)}).AppendTo(nil)
	for _, test := range []struct {
		expected Result
		assign   func(*Result)
	}{
		{Result{Version: uint64(PhaseRestored)}, func(r *Result) { r.AssignNumber(Put) }},
		{Result{SnapshotNumber: uint64(PhaseRestored)}, func(r *Result) { r.AssignNumber(Credit) }},
		{Result{RestorePhase: PhaseRestored}, func(r *Result) { r.AssignNumber(Restore) }},
		{Result{MapVersion: uint64(PhaseRestored)}, (*Result).AssignMapVersion},
	} {
		if encoded := test.expected.AppendTo(nil); !bytes.Equal(encoded, released) {
			t.Errorf("%+v is encoded as %x, expected %x", test.expected, encoded, released)
		}
		var decoded Result
		err := decoded.Decode(released)
		if test.assign(&decoded); err != nil || !reflect.DeepEqual(decoded, test.expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, test.expected)
		}
	}
}
