package mesh

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/transport"
)

// connectProbeCounter connects node to a peer that only sends keepalives, and returns the count of the probes that it receives.
func connectProbeCounter(node *testNode, id quorum.NodeID) func() int64 {
	const emptyFrameBytes = 8
	local, remote := transport.Pipe()
	var emptyCount atomic.Int64
	go func() {
		_ = remote.Serve(0, func(frame []byte) error { // it ends when the mesh closes
			if len(frame) == 0 {
				emptyCount.Add(1)
			}
			remote.Send(nil)
			return nil
		})
	}()
	node.AddAccepted(id, 1, local)
	return func() int64 {
		synctest.Wait()
		return emptyCount.Load() * emptyFrameBytes / transport.PathProbeBytes
	}
}

func TestPathIsProbedUnlessLargeFramesUseIt(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, high *testNode) {
		countProbes := connectProbeCounter(low, high.id)
		expectCount(t, "probe count of a new connection", countProbes(), 1)
		low.sendFrames(850)
		expectCount(t, "probe count after 8.5 s of small frames", countProbes(), 3)
		for range 10 {
			low.Send(high.id, make([]byte, transport.PathProbeBytes))
			time.Sleep(time.Second)
		}
		expectCount(t, "probe count after 10 s of large frames", countProbes(), 3)
	})
}

func TestProbesOfManyPeersTakeTurns(t *testing.T) {
	runWithPair(t, func(t *testing.T, low, _ *testNode) {
		const peerCount = 40
		var counters []func() int64
		for index := range peerCount {
			counters = append(counters, connectProbeCounter(low, quorum.NodeID(10+index)))
		}
		time.Sleep((minProbeAge + peerCount - 1) * time.Second / probeSlotsPerTick)
		for _, countProbes := range counters {
			expectCount(t, "probe count", countProbes(), 2)
		}
	})
}
