package fault

// The random draws are functions of a generator, so that the simulator and the benchmarks inject
// the same faults as a node does. No pattern has a period that a detector could be tuned to.

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// DurationRange is a uniform distribution. It implements pflag.Value.
type DurationRange struct{ Min, Max time.Duration }

// DefaultDurationRange is that of stalls and late events, unless another is given.
var DefaultDurationRange = DurationRange{10 * time.Millisecond, 100 * time.Millisecond}

// DrawDuration returns a duration from Min to Max.
func (r DurationRange) DrawDuration(random *rand.Rand) time.Duration {
	return r.Min + time.Duration(random.Int64N(int64(r.Max-r.Min)+1))
}

func (r DurationRange) String() string {
	if r.Min == r.Max {
		return r.Min.String()
	}
	return fmt.Sprintf("%v-%v", r.Min, r.Max)
}

// Set parses "10ms-100ms", or one duration for both bounds.
func (r *DurationRange) Set(text string) (err error) {
	minText, maxText, isRange := strings.Cut(text, "-")
	if r.Min, err = time.ParseDuration(minText); err == nil && isRange {
		r.Max, err = time.ParseDuration(maxText)
	} else {
		r.Max = r.Min
	}
	if err != nil || r.Min > r.Max {
		return fmt.Errorf("%q is not a duration or an ascending range such as 10ms-100ms", text)
	}
	return nil
}

// Type names the flag's argument in help texts.
func (*DurationRange) Type() string { return "range" }

// Lateness delays a random share of events.
type Lateness struct {
	Percent float64
	Delay   DurationRange
}

// DrawDelay returns the delay of one event, or 0. It does not use random if Percent is 0.
func (l Lateness) DrawDelay(random *rand.Rand) time.Duration {
	if !drawPercent(random, l.Percent) {
		return 0
	}
	return l.Delay.DrawDuration(random)
}

func drawPercent(random *rand.Rand, percent float64) bool {
	return percent > 0 && 100*random.Float64() < percent
}

// StallPattern stops a whole process for Percent of the time, which is above 0 and below 100.
type StallPattern struct {
	Percent  float64
	Duration DurationRange
}

// BuildCPUStarvation returns the stalls of a process that gets cpuPercent of the time, because the
// scheduler gives its CPUs to other processes for a few time slices at once.
func BuildCPUStarvation(cpuPercent float64) StallPattern {
	return StallPattern{Percent: 100 - cpuPercent, Duration: DurationRange{3 * time.Millisecond, 15 * time.Millisecond}}
}

// DrawCycle returns the time until the next stall, which is exponentially distributed, and the stall's duration.
func (p StallPattern) DrawCycle(random *rand.Rand) (gap, stall time.Duration) {
	meanGap := float64(p.Duration.Min+p.Duration.Max) / 2 * (100 - p.Percent) / p.Percent
	return time.Duration(min(random.ExpFloat64()*meanGap, float64(24*time.Hour))), p.Duration.DrawDuration(random)
}

const (
	// SegmentBytes is the payload of a TCP segment on Ethernet, and segmentHeaderBytes the rest of its packet.
	SegmentBytes       = 1448
	segmentHeaderBytes = 66
	// fastRetransmitDelay is about two round trips in a data center.
	fastRetransmitDelay = 2 * time.Millisecond
	// RetransmissionTimeout is the minimum of Linux. It doubles with each further loss.
	RetransmissionTimeout = 200 * time.Millisecond
	maxTimeoutCount       = 6
)

// DrawLossDelay returns how late TCP delivers segmentCount segments if lossPercent of the packets are
// lost and more segments follow. A fast retransmission and then a loss probe repair a loss within
// round trips. If both are lost too, the connection waits for the retransmission timeout.
func DrawLossDelay(random *rand.Rand, lossPercent float64, segmentCount int) (longest time.Duration) {
	for range segmentCount {
		var delay time.Duration
		for lossCount := 0; lossCount < 2+maxTimeoutCount && drawPercent(random, lossPercent); lossCount++ {
			if lossCount < 2 {
				delay += fastRetransmitDelay << lossCount
			} else {
				delay += RetransmissionTimeout << (lossCount - 2)
			}
		}
		longest = max(longest, delay)
	}
	return longest
}

// CountSegments returns the number of TCP segments that carry sizeBytes.
func CountSegments(sizeBytes int) int { return (sizeBytes + SegmentBytes - 1) / SegmentBytes }

// ComputeSendDuration returns how long sizeBytes and their packet headers occupy a link.
func ComputeSendDuration(sizeBytes int, bitsPerSecond uint64) time.Duration {
	return time.Duration(8 * float64(sizeBytes+CountSegments(sizeBytes)*segmentHeaderBytes) / float64(bitsPerSecond) * float64(time.Second))
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }
