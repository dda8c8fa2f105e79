package mesh

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/transport"
)

// testNode is one of two nodes that are connected by pipes, in virtual time.
type testNode struct {
	*Mesh
	id                                       quorum.NodeID
	other                                    *testNode
	refusesDials, dropsFrames, refusesFrames atomic.Bool
	dialCount, frameCount, connectionCount   atomic.Int64
	disconnectionCount                       atomic.Int64
}

func (n *testNode) dialOther(context.Context, quorum.NodeID) (*transport.Conn, uint64, error) {
	n.dialCount.Add(1)
	if n.other.refusesDials.Load() {
		return nil, 0, syscall.ECONNREFUSED
	}
	local, remote := transport.Pipe()
	n.other.AddAccepted(n.id, 1, remote)
	time.Sleep(time.Millisecond)
	return local, 1, nil
}

func (n *testNode) deliverFrame(quorum.NodeID, []byte) bool {
	n.frameCount.Add(1)
	return !n.refusesFrames.Load()
}

// sendFrames sends a frame every 10 ms and returns how many arrived.
func (n *testNode) sendFrames(count int) int64 {
	before := n.other.frameCount.Load()
	for range count {
		n.Send(n.other.id, []byte("frame"))
		time.Sleep(10 * time.Millisecond)
	}
	return n.other.frameCount.Load() - before
}

func runWithPair(t *testing.T, test func(t *testing.T, low, high *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		low, high := &testNode{id: 1}, &testNode{id: 2}
		low.other, high.other = high, low
		for _, node := range []*testNode{low, high} {
			node.Mesh = New(Config{
				Self:             node.id,
				Dial:             node.dialOther,
				DropsTo:          func(quorum.NodeID) bool { return node.dropsFrames.Load() },
				Deliver:          node.deliverFrame,
				NoteConnected:    func(quorum.NodeID) { node.connectionCount.Add(1) },
				NoteDisconnected: func(quorum.NodeID) { node.disconnectionCount.Add(1) },
				GetName:          func(quorum.NodeID) string { return "other" },
				TickInterval:     time.Second,
				Logger:           slog.New(slog.DiscardHandler),
			})
			defer node.Close()
		}
		test(t, low, high)
	})
}

func expectCount(t *testing.T, name string, actual, expected int64) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %d, expected %d", name, actual, expected)
	}
}

func TestOneConnectionServesBothDirectionsUntilIdle(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, high *testNode) {
		expectCount(t, "frame count with the first one dropped", high.sendFrames(1000), 999)
		time.Sleep(maxIdleTicks / 2 * time.Second)
		expectCount(t, "reverse frame count", low.sendFrames(5), 5)
		expectCount(t, "dial count", low.dialCount.Load()+high.dialCount.Load(), 1)
		time.Sleep((maxIdleTicks + 2) * time.Second)
		expectCount(t, "idle connection count", int64(low.CountConnections()+high.CountConnections()), 0)
	})
}

func TestSimultaneousDialsKeepOneConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, high *testNode) {
		// Each node registers its own connection first, and then the other's.
		lowDialed, highAccepted := transport.Pipe()
		highDialed, lowAccepted := transport.Pipe()
		low.addLink(high.id, &link{conn: lowDialed, bootID: 1, dialed: true})
		high.addLink(low.id, &link{conn: highDialed, bootID: 1, dialed: true})
		low.AddAccepted(high.id, 1, lowAccepted)
		high.AddAccepted(low.id, 1, highAccepted)
		expectCount(t, "frame count", low.sendFrames(5)+high.sendFrames(5), 10)
		expectCount(t, "dial count", low.dialCount.Load()+high.dialCount.Load(), 0)
	})
}

func TestRestartedPeerReplacesStaleConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, high *testNode) {
		stale, _ := transport.Pipe()
		low.addLink(high.id, &link{conn: stale, bootID: 99, dialed: true})
		expectCount(t, "frame count", high.sendFrames(5)+low.sendFrames(5), 9)
	})
}

func TestClosedConnectionIsReported(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, high *testNode) {
		low.sendFrames(5)
		expectCount(t, "disconnection count", low.disconnectionCount.Load(), 0)
		high.Close()
		synctest.Wait()
		expectCount(t, "disconnection count after the peer's end", low.disconnectionCount.Load(), 1)
	})
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, high *testNode) {
		silent, _ := transport.Pipe()
		low.AddAccepted(high.id, 1, silent)
		low.sendFrames(100*maxSilentTicks + 5)
		expectCount(t, "frame count", low.sendFrames(5), 5)
	})
}

func TestRedialBacksOffAndRecovers(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, high *testNode) {
		high.refusesDials.Store(true)
		low.sendFrames(1000)
		if count := low.dialCount.Load(); count > 110 {
			t.Fatalf("%d dials in 10 s, expected at most 110", count)
		}
		high.refusesDials.Store(false)
		low.sendFrames(int(maxBackoff/(10*time.Millisecond)) + 2)
		expectCount(t, "frame count", low.sendFrames(5), 5)
	})
}

func TestInjectedDropIsOneWay(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, high *testNode) {
		low.sendFrames(1)
		low.dropsFrames.Store(true)
		expectCount(t, "dropped direction's frame count", low.sendFrames(5), 0)
		expectCount(t, "other direction's frame count", high.sendFrames(5), 5)
		low.dropsFrames.Store(false)
		expectCount(t, "frame count after the fault", low.sendFrames(5), 5)
	})
}

func TestLostFrameIsFollowedByANewConnection(t *testing.T) {
	for _, isLostBySender := range []bool{true, false} {
		runWithPair(t, func(t *testing.T, low, high *testNode) {
			low.sendFrames(5)
			loss := &high.refusesFrames
			if isLostBySender {
				loss = &low.dropsFrames
			}
			loss.Store(true)
			low.sendFrames(1)
			loss.Store(false)
			low.sendFrames(500)
			expectCount(t, "receiver's connection count", high.connectionCount.Load(), 2)
		})
	}
}
