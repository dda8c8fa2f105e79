package engine_test

import (
	"testing"
	"time"
)

// K253: the task waited for its timeout, which is 2 s, and up to 32 s after failures.
func TestAnotherMemberBuildsOnceAllHoldersAreDown(t *testing.T) {
	c, holders, others := startTaskWithTwoCopies(t)
	c.crash(holders...)
	c.resumeFileCopies(others...)
	c.Advance(1500 * time.Millisecond)
	c.expectLastTail(1, 1)
}
