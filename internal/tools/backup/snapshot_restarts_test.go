package backup

import (
	"errors"
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
)

func TestSnapshotRestartsEnd(t *testing.T) {
	for name, test := range map[string]struct {
		failure       error
		expectedCount int
	}{
		"another error":          {errors.New("the disk is full"), 1},
		"no keeper has moved":    {&lostSnapshotError{shard: 1}, 3},
		"a move that never ends": {&lostSnapshotError{shard: 1, movedKeepers: []quorum.NodeID{1, 2}}, 4},
	} {
		attemptCount := 0
		err := new(SnapshotRestarts).RunAttempts(func() error {
			if attemptCount++; attemptCount > test.expectedCount {
				return nil
			}
			return test.failure
		})
		if !errors.Is(err, test.failure) || attemptCount != test.expectedCount {
			t.Errorf("%s: RunAttempts returned %v after %d attempts, expected the failure after %d", name, err, attemptCount, test.expectedCount)
		}
	}
}
