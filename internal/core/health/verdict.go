package health

import (
	"fmt"
	"time"
)

// State classifies a node.
type State uint8

const (
	// Healthy is the state of a node that is not Slow, Down or Limited.
	Healthy State = iota
	// Slow means that the node's network or disk is slow against its peers.
	Slow
	// Down means that frames between the node and this one do not flow, or that its disk has failed.
	Down
	// Limited means that the node reports to be at its memory or disk limit.
	Limited
)

func (s State) String() string { return [...]string{"healthy", "slow", "down", "limited"}[s] }

// Verdict is the judgement of one node.
type Verdict struct {
	State State
	// Sustained is true once the node has not been Healthy for Config.SustainedAfter, or stays late without its leaders.
	Sustained bool
	// HasSustainedFlush is true while one flush of a slow disk has lasted that long, which precedes Sustained by the time to the verdict.
	HasSustainedFlush bool
	// Probation is true for a node that is Healthy again but must not gain votes or leadership yet.
	Probation bool
	// ProbationEnd is the earliest time at which Probation ends.
	ProbationEnd time.Duration
	// IsStarved is true while the node's host withholds much of its CPU time. A Healthy node is then on Probation.
	IsStarved bool
	// FollowsShutdown is true if the current or last fault began after the node had announced its shutdown.
	FollowsShutdown bool
	// Since is the monotonic time at which State began.
	Since time.Duration
	// FaultStart is the time at which the node last ceased to be Healthy, or zero. A stalling node alternates between Slow and Down.
	FaultStart time.Duration
	// MostlyDownSince is when the node's recent faults added up to the downtime limit, or zero. It lasts until the end of the probation.
	MostlyDownSince time.Duration
	// RoundTrip (from this node) and Flush are recent latencies; zero if unknown.
	RoundTrip, Flush time.Duration
	// Cause explains a State other than Healthy, or IsStarved.
	Cause string
}

// IsPromotable reports whether the node may gain votes, leadership or replicas.
func (v Verdict) IsPromotable() bool { return v.State == Healthy && !v.Probation }

// IsSuspect reports that the node should not lead, whatever the shard.
func (v Verdict) IsSuspect() bool { return v.State == Slow || v.State == Down }

// HasSlowDisk reports that a Slow node's frames are in time, and its flushes are not.
func (v Verdict) HasSlowDisk() bool { return v.Cause == causeSlowDisk }

// IsSettling reports that a Down node's frames flow again, but so late that it may turn out to be Slow.
func (v Verdict) IsSettling() bool { return v.State == Down && v.Cause == causeSlowNetwork }

// Describe returns the state and its cause, such as "slow (slow disk)".
func (v Verdict) Describe() string {
	if v.State == Healthy {
		return v.State.String()
	}
	return fmt.Sprintf("%s (%s)", v.State, v.Cause)
}

// IsOutboundCut reports that a Down node's frames arrive, and show that it does not receive this node's.
func (v Verdict) IsOutboundCut() bool { return v.Cause == causeNoEcho }

// IsLate reports that a node is Down although its frames arrive and its disk works.
func (v Verdict) IsLate() bool {
	return v.State == Down && v.Cause != causeNoFrames && v.Cause != causeDiskFailure
}
