//go:build knownissue

package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// K353: the Freeze is the only date of an undated write, so the drop of its file refuses new writes until the time of the fast clocks.
func TestDropOfUndatedWriteOfFastClocksAdmitsNewWrites(t *testing.T) {
	c := newTimedCluster(t)
	c.wallErrorMs = yearMs
	resend := c.applyUndatedDebit(0)
	c.archiveTail()
	c.wallErrorMs = 0
	c.dropFile(c.listFiles()[0])
	c.ClockMs += 2 * senderLeadMs
	c.ExpectOutcome(resend, "expired")
	actual := kvtest.DescribeOutcome(c.Execute(buildDated("new", c.getTimeMs(), kvtest.BuildAdd("a", -1))))
	if actual != "applied" {
		t.Errorf("a new write 20 minutes after the drop gave %s, expected applied", actual)
	}
}
