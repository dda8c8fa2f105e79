package health

import (
	"encoding/binary"
	"time"

	"bunting.example/wqkv/internal/base/codec"
)

// With flagExtension, the header ends with:
//
//	the highest lateness of the addressee's frames since the last header, the sender's tail fault
//	flagReport: its shares of late intervals, its peak of lateness, then the fields of Load

// sustainedBit is set in the byte of a sustained tail fault.
const sustainedBit = 1 << 7

// extensionReport is the part of the extension that accompanies a report.
type extensionReport struct {
	lateShares [tailSourceCount]lateShares
	// peak is the node's recent peak of lateness, whatever the cause.
	peak time.Duration
	load Load
}

type extension struct {
	lateness  time.Duration
	tailFault tailFault
	report    extensionReport
}

func (m *Monitor) appendExtension(dst []byte, peer *nodeState, hasReport bool) []byte {
	dst = append(appendLatency(dst, peer.link.lateness.unreported), byte(m.self.tailFault.source)|selectFlag(sustainedBit, m.self.tailFault.isSustained))
	peer.link.lateness.unreported = 0
	if !hasReport {
		return dst
	}
	for source := sourceStalls; source < tailSourceCount; source++ {
		dst = append(dst, m.self.lateShares[source][:]...)
	}
	load := &m.self.load
	dst = binary.AppendUvarint(appendLatency(dst, m.self.peak), load.WorkRate)
	return binary.AppendUvarint(append(dst, load.CapacityPercent, load.BusyPercent), load.FreeBytes)
}

func (e *extension) decode(reader *codec.Reader, hasReport bool) {
	e.lateness = readLatency(reader)
	fault := reader.Byte()
	if e.tailFault = (tailFault{tailSource(fault &^ sustainedBit), fault&sustainedBit != 0}); e.tailFault.source >= tailSourceCount {
		reader.Fail()
	}
	if !hasReport {
		return
	}
	for source := sourceStalls; source < tailSourceCount; source++ {
		for level := range levelCount {
			e.report.lateShares[source][level] = reader.Byte()
		}
	}
	e.report.peak = readLatency(reader)
	e.report.load = Load{
		WorkRate: reader.Uvarint(), CapacityPercent: reader.Byte(),
		BusyPercent: reader.Byte(), FreeBytes: reader.Uvarint(),
	}
}

func (n *nodeState) acceptExtension(received *extension, hasReport bool) {
	n.link.lateness.highest, n.tailFault = max(n.link.lateness.highest, received.lateness), received.tailFault
	if hasReport {
		n.extensionReport, n.hasExtension = received.report, true
	}
}
