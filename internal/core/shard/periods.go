package shard

// A statement with an end_time must have every change that will ever be dated before it, since the next period's starts
// there. So the leader logs a ClosePeriod before it lists a period that the log has not closed; see history/period.go.

import (
	"fmt"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// hasOpenPeriod reports that listing starts a period that may have ended by its caller's clock, and that the applied
// entries do not close. A caller whose end_time is beyond any lead of its clock asks for the changes so far.
func (s *Shard) hasOpenPeriod(listing command.ListChangesArguments) bool {
	if !listing.Cursor.IsZero() || listing.EndMs > s.env.Host.ReadWallTime().ChangeLatestMs+command.MaxRequestIDLead.Milliseconds() {
		return false
	}
	records := s.machine.getStore().GetHistory()
	return records.IsEnabled() && !records.IsPeriodClosed(listing.EndMs)
}

// submitListChanges closes the period before the read's barrier, so that the read waits for that entry.
func (s *Shard) submitListChanges(admitted request, body []byte) {
	read := decodeRead(body)
	listing := read.GetListChanges()
	if s.hasOpenPeriod(listing) {
		nowMs := s.readChangeTimeMs()
		if listing.EndMs > nowMs {
			const format = "end_time is %d ms after the cluster's time, so the period can still get changes: " +
				"retry once it has ended, or omit end_time for the changes so far"
			s.fail(admitted, command.StatusUnavailable, command.RefusalClockSkew, fmt.Sprintf(format, listing.EndMs-nowMs))
			return
		}
		s.proposeClosePeriod(command.ClosePeriodArguments{EndMs: listing.EndMs, UnixMs: nowMs})
	}
	s.submitRead(admitted, body)
}

// proposeClosePeriod does nothing unless this replica leads, and no unapplied entry of its term closes the period.
func (s *Shard) proposeClosePeriod(arguments command.ClosePeriodArguments) {
	isProposed := s.closingPeriod.index > s.GetAppliedIndex() && s.closingPeriod.endMs >= arguments.EndMs
	if !isProposed && s.replica.CanPropose() && s.getVersion() >= protocol.Version6 && s.canDateChange() {
		s.closingPeriod = closingPeriod{endMs: arguments.EndMs, index: s.replica.Propose(new(arguments.BuildCommand()).AppendTo(nil))}
	}
}

// closingPeriod is a leader's last ClosePeriod. It lasts for one term.
type closingPeriod struct {
	endMs int64
	index uint64
}

// refuseOpenPeriod passes a ListChanges that no entry has closed to the leader, and reports whether it has answered.
// Below protocol version 6 there is no such entry, and the leader answers once it has applied its log: its later entries have later times.
func (s *Shard) refuseOpenPeriod(read request, body []byte) bool {
	decoded := decodeRead(body)
	listing := decoded.GetListChanges()
	// The read has waited only for the entries before its arrival, and submitListChanges admits any end while history is off.
	hasArrivedAfterEnd := listing.EndMs <= s.readChangeTimeMs()-(s.env.Now-read.receivedAt).Milliseconds()
	switch {
	case !s.hasOpenPeriod(listing) || s.IsLeader() && s.getVersion() < protocol.Version6 && hasArrivedAfterEnd:
		return false
	case !s.IsLeader() && s.GetLeader() != 0:
		s.redirect(read, s.GetLeader())
	default:
		s.fail(read, command.StatusUnavailable, command.RefusalNoQuorum, "the period has yet to be closed, and "+s.describeWriteShortfall())
	}
	return true
}
