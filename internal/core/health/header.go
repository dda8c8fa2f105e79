package health

import (
	"encoding/binary"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// Header layout. Latencies are uvarint microseconds; timestamps are 8 bytes.
//
//	flags, timestamp, flush minimum, flush latest
//	flagEcho:   the last timestamp received from the addressee, time since its arrival
//	flagReport: count, then (node ID, round trip) for each reachable peer
//	flagExtension: see extension.go
//	flagBacklog, from protocol.Version3: the sender's backlog share in percent, its peak of lateness
const (
	flagEcho = 1 << iota
	flagReport
	flagDiskFailed
	flagRecentFlush
	flagDeclinesPromotion
	flagExtension
	flagBacklog
)

const (
	maxReportLinks = 4096
	// maxLatency clamps decoded latencies, so that no arithmetic on them overflows.
	maxLatency = time.Hour
)

// linkState describes the link between this node and one peer.
type linkState struct {
	// stamp is the peer's newest timestamp, which arrived at stampAt.
	stamp    uint64
	stampAt  time.Duration
	hasStamp bool
	// heardAt is the arrival of the last frame, advanced by local pauses.
	heardAt time.Duration
	// echoedAt is the arrival of the last frame that echoed a timestamp of this boot.
	echoedAt time.Duration
	// echoDelay is how long the peer had not heard from us when it sent that frame.
	echoDelay time.Duration
	// connectDeadline is the time before which a new peer is not Down. It is zero after the first echo.
	connectDeadline time.Duration

	window          minimumWindow
	latest, average time.Duration
	// lowest is the lowest round trip since the peer was added.
	lowest   time.Duration
	lateness linkLateness

	// unansweredCount counts frames sent since the last one received.
	unansweredCount int
	// awaitedSince is when unansweredCount reached overdueFrameCount.
	awaitedSince time.Duration
	reportDueAt  time.Duration

	// reachable is true while frames flow in both directions, since reachableAt.
	reachable   bool
	reachableAt time.Duration
	// roundTripBeforeDown is the window's minimum when the peer was last unreachable.
	roundTripBeforeDown time.Duration
}

// AppendHeader appends the health header of a frame addressed to the node to.
func (m *Monitor) AppendHeader(dst []byte, to quorum.NodeID, now time.Duration) []byte {
	peer, disk, backlogPercent := m.findPeer(to), m.disk.buildReport(now), byte(100*m.self.backlogShare)
	flags := selectFlag(flagDiskFailed, disk.failed) | selectFlag(flagRecentFlush, disk.recent) |
		selectFlag(flagDeclinesPromotion, !m.self.verdict.IsPromotable()) | selectFlag(flagBacklog, m.sendsBacklog && backlogPercent > 0)
	if peer != nil {
		flags |= selectFlag(flagEcho, peer.link.hasStamp) | selectFlag(flagReport, now >= peer.link.reportDueAt) | flagExtension
		if peer.link.unansweredCount++; peer.link.unansweredCount == overdueFrameCount {
			peer.link.awaitedSince = now
		}
	}
	dst = codec.AppendUint64(append(dst, flags), m.config.BootID+uint64(now))
	dst = appendLatency(appendLatency(dst, disk.minimum), disk.latest)
	if flags&flagEcho != 0 {
		dst = appendLatency(codec.AppendUint64(dst, peer.link.stamp), now-peer.link.stampAt)
	}
	if flags&flagReport != 0 {
		peer.link.reportDueAt = now + reportInterval
		dst = m.appendReport(dst)
	}
	if flags&flagExtension != 0 {
		dst = m.appendExtension(dst, peer, flags&flagReport != 0)
	}
	if flags&flagBacklog != 0 {
		dst = appendLatency(append(dst, backlogPercent), m.self.peak)
	}
	return dst
}

func (m *Monitor) appendReport(dst []byte) []byte {
	linkCount := 0
	for _, roundTrip := range m.self.links {
		if roundTrip > 0 {
			linkCount++
		}
	}
	dst = binary.AppendUvarint(dst, uint64(linkCount))
	for index, roundTrip := range m.self.links {
		if roundTrip > 0 {
			dst = appendLatency(codec.AppendUint64(dst, uint64(m.nodes[index].id)), roundTrip)
		}
	}
	return dst
}

// ReadHeader consumes the health header of a frame. A malformed header fails
// reader and changes nothing; the header of a node that is not a peer is skipped.
func (m *Monitor) ReadHeader(from quorum.NodeID, reader *codec.Reader, now time.Duration) {
	flags, stamp := reader.Byte(), reader.Uint64()
	disk := diskReport{
		minimum: readLatency(reader), latest: readLatency(reader),
		failed: flags&flagDiskFailed != 0, recent: flags&flagRecentFlush != 0,
	}
	var echo uint64
	var echoDelay time.Duration
	if flags&flagEcho != 0 {
		echo, echoDelay = reader.Uint64(), readLatency(reader)
	}
	report := *reader
	if flags&flagReport != 0 {
		for range reader.Count(maxReportLinks) {
			reader.Uint64()
			reader.Uvarint()
		}
	}
	var received extension
	if flags&flagExtension != 0 {
		received.decode(reader, flags&flagReport != 0)
	}
	var backlogPercent byte
	var peak time.Duration
	if flags&flagBacklog != 0 {
		backlogPercent, peak = min(reader.Byte(), 100), readLatency(reader)
	}
	peer := m.findPeer(from)
	if peer == nil || reader.Err() != nil {
		return
	}
	link := &peer.link
	// The condition on stampAt limits the effect of a wrong timestamp to one DownTimeout.
	if age := time.Duration(link.stamp - stamp); link.hasStamp && age > 0 && age < maxReordering &&
		now-link.stampAt < m.config.DownTimeout {
		return
	}
	m.recordFrameLateness(&link.lateness, stamp, now)
	link.stamp, link.stampAt, link.hasStamp = stamp, now, true
	link.heardAt, link.unansweredCount = now, 0
	peer.disk, peer.declinesPromotion = disk, flags&flagDeclinesPromotion != 0
	if flags&flagExtension != 0 {
		peer.acceptExtension(&received, flags&flagReport != 0)
	}
	if peer.backlogShare = float64(backlogPercent) / 100; backlogPercent > 0 {
		peer.peak = peak // the onset of an overload cannot wait for the next report
	}
	if sentAt := time.Duration(echo - m.config.BootID); flags&flagEcho != 0 && sentAt >= m.startedAt && sentAt <= now {
		link.recordEcho(now-sentAt, echoDelay, now)
	}
	if flags&flagReport != 0 {
		m.readReport(peer, &report)
	}
}

func (l *linkState) recordEcho(elapsed, echoDelay, now time.Duration) {
	l.echoedAt, l.echoDelay, l.connectDeadline = now, echoDelay, 0
	// The tolerance covers rounding and clock drift. A larger excess is not a valid sample.
	if echoDelay > elapsed+time.Millisecond {
		return
	}
	l.latest = max(elapsed-echoDelay, time.Microsecond)
	l.average = updateAverage(l.average, l.latest)
	l.lowest = pickLowerKnown(l.lowest, l.latest)
	l.window.addSample(l.latest, now)
}

func (m *Monitor) readReport(peer *nodeState, report *codec.Reader) {
	clear(peer.links)
	peer.nearestForeign = 0
	for range report.Count(maxReportLinks) {
		other, roundTrip := m.byID[quorum.NodeID(report.Uint64())], readLatency(report)
		if other == nil {
			peer.nearestForeign = pickLowerKnown(peer.nearestForeign, roundTrip)
		} else if other != peer {
			peer.links[other.index] = roundTrip
		}
	}
}

func selectFlag(flag byte, isSet bool) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendLatency(dst []byte, latency time.Duration) []byte {
	return binary.AppendUvarint(dst, uint64(latency/time.Microsecond))
}

func readLatency(reader *codec.Reader) time.Duration {
	return time.Duration(min(reader.Uvarint(), uint64(maxLatency/time.Microsecond))) * time.Microsecond
}
