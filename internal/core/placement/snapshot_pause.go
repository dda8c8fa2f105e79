package placement

import (
	"strings"
	"time"
)

// ChooseSnapshotPause returns how long an attempt at a snapshot defers writes by default. The 40 ms of a small cluster
// leave 10 ms of a bound of 50 ms for the backlog to drain. The slowest of many machines answers later than that of a few.
func (m *Map) ChooseSnapshotPause() time.Duration {
	hosts := map[string]bool{}
	for _, node := range m.Nodes {
		if node.State != Removed {
			hosts[node.Address[:strings.LastIndexByte(node.Address, ':')+1]] = true
		}
	}
	return time.Duration(min(max(30+len(hosts), 40), 250)) * time.Millisecond
}
