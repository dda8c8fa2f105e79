package bulk

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestRowWithUnknownOutcomeAppliesAtMostOnce(t *testing.T) {
	for options, isRepeatable := range map[WriteOptions]bool{{}: true, {BackupID: 1, RecreateDeleted: true}: true, {Overwrite: true}: false, {RecreateDeleted: true}: false} {
		w, write := &writer{options: options}, &pendingWrite{}
		if !w.noteFailure(write, command.StatusExpired) || write.mayBeApplied {
			t.Errorf("%+v: a refused row does not get a new request ID", options)
		}
		for _, status := range []command.Status{command.StatusUnknown, command.StatusUnavailable, command.StatusExhausted} {
			if !w.noteFailure(write, status) || !write.mayBeApplied {
				t.Errorf("%+v: the row does not keep its request ID after status %v", options, status)
			}
		}
		if isRepeated := w.noteFailure(write, command.StatusExpired); isRepeated != isRepeatable || isRepeated && write.mayBeApplied {
			t.Errorf("%+v: after its ID expired, the row is %+v and repeated is %v, expected %v with a new ID", options, write, isRepeated, isRepeatable)
		}
	}
}
