package fault

import (
	"io"
	"math"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

func TestStallsTakeTheirShareWithoutAPeriod(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, pattern := range []StallPattern{{5, DefaultDurationRange}, {60, DefaultDurationRange}, BuildCPUStarvation(10)} {
		var stalled, total time.Duration
		periods := map[time.Duration]bool{}
		for range 20000 {
			gap, stall := pattern.DrawCycle(random)
			if stall < pattern.Duration.Min || stall > pattern.Duration.Max {
				t.Fatalf("a stall of %+v lasts %v", pattern, stall)
			}
			stalled, total, periods[gap+stall] = stalled+stall, total+gap+stall, true
		}
		if percent := 100 * float64(stalled) / float64(total); math.Abs(percent-pattern.Percent) > 1 || len(periods) < 19000 {
			t.Errorf("%+v stalls for %.1f%% of the time with %d distinct periods", pattern, percent, len(periods))
		}
	}
}

func TestLossIsMostlyRepairedBeforeTheTimeout(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const drawCount = 200_000
	var lateCount, timeoutCount float64
	for range drawCount {
		if delay := DrawLossDelay(random, 20, 1); delay >= RetransmissionTimeout {
			timeoutCount++
		} else if delay > 0 {
			lateCount++
		}
	}
	if math.Abs(lateCount/drawCount-0.192) > 0.005 || math.Abs(timeoutCount/drawCount-0.008) > 0.001 {
		t.Errorf("%v of %d segments are late and %v time out, expected 19.2%% and 0.8%%", lateCount, drawCount, timeoutCount)
	}
}

func TestLastLostSegmentWaitsForTheTimeout(t *testing.T) {
	runWithLink(t, Settings{LossPercent: 30}, func(t *testing.T, _ *Injector, local, remote net.Conn) {
		timeoutCount := 0
		for range 200 {
			start := time.Now()
			go writeText(t, local, "x")
			if _, err := remote.Read(make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
			if delay := time.Since(start); delay >= RetransmissionTimeout {
				timeoutCount++
			} else if delay > 0 {
				t.Fatalf("a lone write took %v, expected no delay or a timeout", delay)
			}
			synctest.Wait()
		}
		if timeoutCount == 0 || timeoutCount == 200 {
			t.Errorf("%d of 200 writes were lost, expected about 60", timeoutCount)
		}
	})
}

func TestLateEventsFollowSettings(t *testing.T) {
	late := Lateness{100, DurationRange{time.Second, time.Second}}
	runWithLink(t, Settings{LateMessages: late, LateFlushes: late}, func(t *testing.T, injector *Injector, local, remote net.Conn) {
		start := time.Now()
		injector.DelayFlush(t.Context())
		writeText(t, local, "late")
		expectText(t, remote, "late", start.Add(2*time.Second))
		writeText(t, local, "released")
		setFaults(t, injector, Settings{LateMessages: late, ExemptPeers: []quorum.NodeID{testPeer}})
		expectText(t, remote, "released", time.Now())
	})
}

func TestConnectionsShareBandwidthInTurns(t *testing.T) {
	runWithLink(t, Settings{BitsPerSecond: 1e6}, func(t *testing.T, injector *Injector, local, remote net.Conn) {
		socket, otherRemote := net.Pipe()
		other := injector.WrapConn(socket, testPeer+1)
		defer other.Close()
		start := time.Now()
		var readers sync.WaitGroup
		// The short stream gets half of the link until it ends.
		for _, stream := range []struct {
			local, remote              net.Conn
			segmentCount, elapsedCount int
		}{{local, remote, 300, 400}, {other, otherRemote, 100, 200}} {
			writeText(t, stream.local, strings.Repeat("x", stream.segmentCount*SegmentBytes))
			readers.Go(func() {
				_, err := io.CopyN(io.Discard, stream.remote, int64(stream.segmentCount*SegmentBytes))
				if expected := ComputeSendDuration(stream.elapsedCount*SegmentBytes, 1e6); err != nil || (time.Since(start)-expected).Abs() > expected/50 {
					t.Errorf("%d segments took %v with error %v, expected %v", stream.segmentCount, time.Since(start), err, expected)
				}
			})
		}
		readers.Wait()
	})
}

func TestDurationRangeFlag(t *testing.T) {
	for text, isValid := range map[string]bool{"80ms": true, "10ms-100ms": true, "100ms-10ms": false, "10-100ms": false, "-5ms": false} {
		var parsed DurationRange
		if err := parsed.Set(text); (err == nil) != isValid || isValid && parsed.String() != text {
			t.Errorf("%q was parsed as %v with error %v", text, parsed, err)
		}
	}
}
