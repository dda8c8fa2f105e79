package health

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

func buildMonitor(self quorum.NodeID, bootID uint64, nodeCount int) *Monitor {
	config := DefaultConfig()
	config.BootID = bootID
	monitor := NewMonitor(self, config, 0)
	for index := range nodeCount {
		monitor.AddPeer(quorum.NodeID(index+1), 0)
	}
	return monitor
}

func deliverHeader(header []byte, from quorum.NodeID, to *Monitor, now time.Duration) error {
	reader := codec.NewReader(header)
	to.ReadHeader(from, &reader, now)
	return reader.Finish()
}

// exchangeHeaders runs one round trip of 2 ms that starts at now, and returns the reply.
func exchangeHeaders(first, second *Monitor, buffer []byte, now time.Duration) []byte {
	buffer = first.AppendHeader(buffer[:0], second.self.id, now)
	_ = deliverHeader(buffer, first.self.id, second, now+time.Millisecond)
	buffer = second.AppendHeader(buffer[:0], first.self.id, now+5*time.Millisecond)
	_ = deliverHeader(buffer, second.self.id, first, now+6*time.Millisecond)
	return buffer
}

func TestRoundTripIgnoresOldFramesAndEarlierBoots(t *testing.T) {
	first, second := buildMonitor(1, 1<<40, 2), buildMonitor(2, 2<<40, 2)
	oldReply := exchangeHeaders(first, second, nil, 0)
	exchangeHeaders(first, second, nil, 10*time.Millisecond)
	restarted := buildMonitor(1, 3<<40, 2)
	for monitor, expected := range map[*Monitor]time.Duration{first: 2 * time.Millisecond, restarted: 0} {
		if err := deliverHeader(oldReply, 2, monitor, 30*time.Millisecond); err != nil {
			t.Fatal(err)
		}
		monitor.Evaluate(30 * time.Millisecond)
		if actual := monitor.GetVerdict(2).RoundTrip; actual != expected {
			t.Errorf("RoundTrip = %v, expected %v", actual, expected)
		}
	}
}

func TestRemovePeerKeepsOtherLinks(t *testing.T) {
	first, third := buildMonitor(1, 0, 3), buildMonitor(3, 0, 3)
	exchangeHeaders(first, third, nil, 0)
	first.Evaluate(10 * time.Millisecond)
	first.RemovePeer(2)
	if roundTrip, known := first.GetRoundTrip(1, 3); !known || roundTrip != 2*time.Millisecond {
		t.Errorf("GetRoundTrip(1, 3) = %v, %v, expected 2ms", roundTrip, known)
	}
	if err := deliverHeader(third.AppendHeader(nil, 1, time.Second), 2, first, time.Second); err != nil {
		t.Errorf("header of a node that is not a peer: %v, expected it to be skipped", err)
	}
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	first, second := buildMonitor(1, 0, 15), buildMonitor(2, 0, 15)
	buffer, ranking, now := make([]byte, 0, 512), make([]quorum.NodeID, 0, 15), time.Duration(0)
	if allocationCount := testing.AllocsPerRun(100, func() {
		now += 40 * time.Millisecond
		exchangeHeaders(first, second, buffer, now)
		first.Evaluate(now + 6*time.Millisecond)
		first.RankPeers(true, ranking)
	}); allocationCount != 0 {
		t.Errorf("%v allocations per iteration, expected 0", allocationCount)
	}
}

func FuzzReadHeader(f *testing.F) {
	first, second := buildMonitor(1, 0, 3), buildMonitor(2, 0, 3)
	exchangeHeaders(second, first, nil, 0)
	second.Evaluate(10 * time.Millisecond)
	valid := second.AppendHeader(nil, 1, time.Second)
	for size := range len(valid) + 1 {
		f.Add(valid[:size])
	}
	f.Fuzz(func(t *testing.T, header []byte) {
		monitor := buildMonitor(1, 0, 3)
		_ = deliverHeader(header, 2, monitor, time.Second)
		monitor.Evaluate(time.Second)
		if ranking := monitor.RankPeers(true, nil); len(ranking) != 2 || monitor.GetVerdict(1).State != Healthy {
			t.Errorf("ranking %v and own verdict %+v, expected 2 peers and Healthy", ranking, monitor.GetVerdict(1))
		}
	})
}

func BenchmarkExchangeHeaders(b *testing.B) {
	first, second, buffer := buildMonitor(1, 0, 17), buildMonitor(2, 0, 17), make([]byte, 0, 512)
	for now := time.Duration(0); b.Loop(); now += 100 * time.Microsecond {
		exchangeHeaders(first, second, buffer, now)
	}
}

// A node of protocol.Version2 would read the backlog's fields as the first message of the frame.
func TestBacklogIsSentOnlyOnceEnabled(t *testing.T) {
	sender, receiver := buildMonitor(1, 0, 2), buildMonitor(2, 0, 2)
	var now time.Duration
	for _, isEnabled := range []bool{false, true} {
		if isEnabled {
			sender.EnableBacklogReports()
		}
		for range 100 {
			now += 10 * time.Millisecond
			sender.NoteIteration(now, now)
			sender.NoteOverload(now)
		}
		header := sender.AppendHeader(nil, 2, now)
		if err := deliverHeader(header, 1, receiver, now); err != nil {
			t.Fatal(err)
		}
		if share := receiver.byID[1].backlogShare; header[0] >= flagBacklog != isEnabled || share > 0.9 != isEnabled {
			t.Errorf("enabled=%t: the flags are %#b and the received share is %v", isEnabled, header[0], share)
		}
	}
}
