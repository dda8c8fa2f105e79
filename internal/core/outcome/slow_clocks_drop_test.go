package outcome_test

import "testing"

// The shard's entries are those of TestDropOfUndatedWriteOfFastClocksAdmitsNewWrites, in which the Freeze has the wrong
// time and a new write should apply. Here the drop has the wrong time, and that write is a resend. See K353.
func TestDropWithSlowClocksCoversUndatedWrite(t *testing.T) {
	c := newTimedCluster(t)
	c.wallErrorMs = yearMs // the true time
	resend := c.applyUndatedDebit(0)
	c.archiveTail()
	c.wallErrorMs = 0
	c.dropFile(c.listFiles()[0])
	c.ClockMs += 2 * senderLeadMs
	// The caller's clock was as slow as the nodes' are now, or the tail had waited for a year.
	resend.FirstSentMs = c.getTimeMs()
	c.ExpectOutcome(resend, "expired")
}
