package health

import "time"

// diskReport is the state of a node's disk as its headers carry it.
type diskReport struct {
	// minimum is the lowest recent flush latency; zero before the first flush.
	minimum time.Duration
	// latest is the larger of the last flush's latency and the age of the flush in flight.
	latest         time.Duration
	failed, recent bool
}

// diskState measures the local disk.
type diskState struct {
	window             minimumWindow
	latest             time.Duration
	startedAt, endedAt time.Duration
	lateness           distribution
	inFlight, failed   bool
	// sampleInterval is zero when no sample flush is needed.
	sampleInterval time.Duration
}

func (d *diskState) buildReport(now time.Duration) diskReport {
	report := diskReport{minimum: d.window.getMinimum(), latest: d.latest, failed: d.failed}
	report.recent = d.latest > 0 && now-d.endedAt < recentFlushAge
	if d.inFlight {
		report.latest = max(report.latest, now-d.startedAt)
	}
	return report
}

// discountPause excludes a pause of this node from the flush in flight, which may have ended
// at its start. The latency stays at least the recent minimum, which it would otherwise replace.
func (d *diskState) discountPause(pause, now time.Duration) {
	if d.inFlight {
		d.startedAt = max(d.startedAt, min(d.startedAt+pause, now-d.window.getMinimum()))
	}
}

// NoteFlushStart records that a log write began. One is in flight at a time.
func (m *Monitor) NoteFlushStart(now time.Duration) { m.disk.startedAt, m.disk.inFlight = now, true }

// NoteFlushEnd records that the log write in flight is durable.
func (m *Monitor) NoteFlushEnd(now time.Duration) {
	if disk := &m.disk; disk.inFlight {
		disk.latest, disk.endedAt, disk.inFlight = max(now-disk.startedAt, time.Microsecond), now, false
		disk.window.addSample(disk.latest, now)
		disk.lateness.addSample(disk.latest - disk.window.getMinimum())
	}
}

// NoteDiskFailure makes this node Down, here and at its peers, until it restarts.
func (m *Monitor) NoteDiskFailure() { m.disk.failed, m.disk.inFlight = true, false }

// NeedsSampleFlush reports that the caller should write an empty batch, because
// a verdict depends on a flush latency that an idle disk does not refresh.
// It is false in a healthy cell.
func (m *Monitor) NeedsSampleFlush(now time.Duration) bool {
	disk := &m.disk
	return disk.sampleInterval > 0 && !disk.inFlight && !disk.failed && now-disk.endedAt >= disk.sampleInterval
}

// chooseSampleInterval also samples for a peer's sake: a peer is compared with this
// node's latency, and an outdated one would hide that all disks are slow.
func (m *Monitor) chooseSampleInterval() time.Duration {
	var interval time.Duration
	if m.self.history.diskFault && !m.self.verdict.IsPromotable() {
		interval = recoverySampleInterval
	}
	for _, state := range m.nodes {
		isSuspect := state.flush.active || state.disk.latest > m.config.StallTimeout/2
		switch {
		case !state.link.reachable:
		case state.flush.confirmed || state.stalled:
			interval = pickLowerKnown(interval, referenceSampleInterval)
		case isSuspect && m.disk.latest < m.config.StallTimeout/2:
			return confirmSampleInterval
		}
	}
	return interval
}
