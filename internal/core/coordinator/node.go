package coordinator

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// DefaultMaxSteps leaves most of the capacity of a node's router to clients.
const DefaultMaxSteps = 32 << 10

// These divide Node.MaxSteps.
const (
	destinationShareDivisor = 4
	// A reserved share is open to each destination even above MaxSteps, so that silent ones block no other.
	reservedShareDivisor = 512
)

// latencyDecayDivisor is the inverse of the weight of an answer that is faster than destination.latency.
const latencyDecayDivisor = 8

// Sender carries the steps of payments.
type Sender interface {
	// SendPaymentStep sends step to the leader of tag.Destination as a client's router would, and does not retain it.
	// The result of BuildStepResult follows exactly once, and never during this call.
	SendPaymentStep(tag Tag, step *command.Command)
}

// Tag says what a step was sent for.
type Tag struct {
	Source, Destination quorum.ShardID
	// ID is that of the attempt of a Prepare, an Inquire or an abort, and that of the decision of a Finish.
	ID command.AttemptID
	// keyHash is that of the posting that an Inquire, or the abort after it, was sent for.
	keyHash uint64
	sentAt  time.Duration
	purpose purpose
	// index is that of a voter, or of a decision's Finish.
	index uint8
}

type purpose uint8

const (
	purposePrepare purpose = iota
	purposeFinish
	purposeAbort
	purposeInquire
	// purposeInquiredAbort is the abort that a shard sends to itself, after the rejection of an Inquire.
	purposeInquiredAbort
)

// postingID names the postings that one attempt has at one key.
type postingID struct {
	attemptID command.AttemptID
	keyHash   uint64
}

// getInquiredPosting returns the posting of a step that belongs to an inquiry.
func (t *Tag) getInquiredPosting() (id postingID, found bool) {
	return postingID{t.ID, t.keyHash}, t.purpose == purposeInquire || t.purpose == purposeInquiredAbort
}

// StepResult is the end of one Sender.SendPaymentStep.
type StepResult struct {
	Tag
	answer      command.StepAnswer
	version     uint64
	status      command.Status
	reason      command.Reason
	refusal     command.Refusal
	isCongested bool
}

// BuildStepResult keeps no reference to result.
func BuildStepResult(tag Tag, result *command.Result) StepResult {
	return StepResult{tag, result.GetStepAnswer(), result.Version, result.Status, result.Reason, result.Refusal, result.IsCongested}
}

// GetStatus returns what the result says about the load of its destination.
func (r *StepResult) GetStatus() (status command.Status, refusal command.Refusal, isCongested bool) {
	return r.status, r.refusal, r.isCongested
}

// destination is what a node knows of a shard that it sends steps to.
type destination struct {
	inFlightCount int
	// awaitedSince is the start of the time in which steps were in flight and none was answered, or 0.
	awaitedSince time.Duration
	// endedAt is the time of the last result.
	endedAt time.Duration
	// latency follows the slowest recent answers. It rises at once, also by an answer that its attempt no longer awaits.
	latency time.Duration
}

// Node is the state that the coordinators of one node share.
type Node struct {
	// MaxSteps bounds the steps in flight. It is at least 16.
	MaxSteps int
	// destinations is indexed by shard.
	destinations  []destination
	inFlightCount int
	attemptCount  uint64
	contended     contendedKeys
	// congestedUntil is inquiryDelay after the latest result with a mark.
	congestedUntil time.Duration
	// inquired has the postings whose Inquire, or the abort after it, is in flight, and so at most inFlightCount.
	// It outlasts a term, because an overloaded shard changes its leader while those steps still wait.
	inquired map[postingID]struct{}
	// step and value live here because they would otherwise escape to the heap.
	step  command.Command
	value []byte
}

func (n *Node) getDestination(id quorum.ShardID) *destination {
	if int(id) >= len(n.destinations) {
		n.destinations = append(n.destinations, make([]destination, int(id)+1-len(n.destinations))...)
	}
	return &n.destinations[id]
}

// drawAttemptID returns a number that no other attempt of any process has, with the probability of a 64-bit hash.
func (n *Node) drawAttemptID(bootID uint64) command.AttemptID {
	n.attemptCount++
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:], bootID)
	binary.LittleEndian.PutUint64(input[8:], n.attemptCount)
	return command.AttemptID(xxh3.Hash(input[:]))
}

// isSilent reports that steps are in flight to id, and that none has been answered for timeout beyond its latency.
// Such a shard gets no further step. Those in flight are retried by the router, and so find its return.
func (n *Node) isSilent(id quorum.ShardID, now, timeout time.Duration) bool {
	state := n.getDestination(id)
	return state.inFlightCount > 0 && now-state.awaitedSince > timeout+state.latency
}

// isFull reports that id can take no further step. quarters is the part of the limits to apply:
// new attempts get three, so that they cannot keep out the Finishes that end earlier ones.
func (n *Node) isFull(id quorum.ShardID, quarters int) bool {
	count := n.getDestination(id).inFlightCount
	limit := n.MaxSteps / 4 * quarters
	return count >= limit/destinationShareDivisor || n.inFlightCount >= limit && count >= max(n.MaxSteps/reservedShareDivisor, 1)
}

func (n *Node) isInquired(id postingID) bool {
	_, found := n.inquired[id]
	return found
}

func (n *Node) noteSend(tag *Tag) {
	if posting, ok := tag.getInquiredPosting(); ok {
		if n.inquired == nil {
			n.inquired = map[postingID]struct{}{}
		}
		n.inquired[posting] = struct{}{}
	}
	state, now := n.getDestination(tag.Destination), tag.sentAt
	// A silence continues across the failure of the last step in flight, unless that is too old to say anything.
	if state.inFlightCount == 0 && (state.awaitedSince == 0 || now-state.endedAt > inquiryDelay) {
		state.awaitedSince = now
	}
	state.inFlightCount++
	n.inFlightCount++
}

// NoteResult must get every result, also if its source shard has left the node.
func (n *Node) NoteResult(result *StepResult, now time.Duration) {
	state := n.getDestination(result.Destination)
	if state.inFlightCount == 0 {
		invariant.Failf("a step from shard %d to shard %d has ended with none in flight", result.Source, result.Destination)
	}
	if posting, ok := result.getInquiredPosting(); ok {
		delete(n.inquired, posting)
	}
	state.inFlightCount--
	n.inFlightCount--
	state.endedAt = now
	if result.isCongested {
		n.congestedUntil = now + inquiryDelay
	}
	if result.status.IsDefinite() {
		sample := now - result.sentAt
		state.latency = max(sample, state.latency-(state.latency-sample)/latencyDecayDivisor)
	}
	switch {
	case result.status == command.StatusUnavailable || result.status == command.StatusUnknown:
	case state.inFlightCount > 0:
		state.awaitedSince = now
	default:
		state.awaitedSince = 0
	}
}
