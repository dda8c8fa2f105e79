package mesh

// A path that drops full-size packets carries heartbeats, but no large request. The heartbeats stall
// behind a probe, so both nodes judge each other down, and every new connection stalls in the same way.

const (
	// probeSlotsPerTick bounds the probes of a node, however many peers it has. A burst would delay the heartbeats on a slow link.
	probeSlotsPerTick = 4
	// minProbeAge is the number of slots between two probes of one connection.
	minProbeAge = 4 * probeSlotsPerTick
)

// probeNextPath probes the connection that has gone longest without full-size packets, if it is due.
func (m *Mesh) probeNextPath() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var oldest *link
	for id, state := range m.peers {
		current := state.link
		if current == nil {
			continue
		}
		current.probeAge++
		if current.sentLargeFrame.Swap(false) {
			current.probeAge = 0
		}
		if current.probeAge >= minProbeAge && (oldest == nil || current.probeAge > oldest.probeAge) && !m.config.DropsTo(id) {
			oldest = current
		}
	}
	if oldest != nil {
		oldest.probeAge = 0
		oldest.conn.SendPathProbe()
	}
}
