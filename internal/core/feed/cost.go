package feed

// The costs are CPU time of the whole node, with the copies on the way to the socket and the garbage collection.
// admission.CPUBudget corrects an error that they have in common.

import (
	"time"

	"bunting.example/wqkv/internal/core/archive"
)

const (
	// pageCost covers the request, its barrier and its job.
	pageCost        = 20 * time.Microsecond
	sentByteCost    = 6 * time.Nanosecond
	visitedByteCost = time.Nanosecond
	// typicalChangeBytes is the size of a payment's change.
	typicalChangeBytes = 128
	// maxLiveLagMs exceeds the interval at which a Watch visits thousands of shards.
	maxLiveLagMs = 2000
)

// IsLive reports whether the page is for a consumer that keeps up: its first record is in memory, and at most
// maxLiveLagMs older than the last. It follows a FindImmediateResult that has found none.
func (r *Read) IsLive() bool {
	if r.Request.ScansKeys() || r.FindFile() != nil {
		return false
	}
	return r.Snapshot.MeasureSpanMs(r.Request.Position+1) <= maxLiveLagMs
}

// NeedsPass reports whether Run will read a file.
func (r *Read) NeedsPass() bool { return len(r.Batch.Records) == 0 && r.FindFile() != nil }

// EstimateCost precedes Run.
func (r *Read) EstimateCost() time.Duration {
	sentBytes := r.Request.PageBytes
	if !r.Request.ScansKeys() {
		sentBytes = int(min(uint64(sentBytes), (r.Snapshot.GetEnd().Position-r.Request.Position)*typicalChangeBytes))
	}
	cost := pageCost + time.Duration(sentBytes)*(sentByteCost+visitedByteCost)
	if r.NeedsPass() {
		cost += computePassCost(r.FindFile())
	}
	return cost
}

// ComputeCost follows Run.
func (r *Read) ComputeCost() time.Duration {
	cost := pageCost + time.Duration(len(r.page.Changes)+len(r.page.Points))*sentByteCost + time.Duration(r.visitedBytes+len(r.KeyPage))*visitedByteCost
	if r.passResult != nil {
		cost += computePassCost(r.FindFile())
	}
	return cost
}

func computePassCost(file *archive.Descriptor) time.Duration {
	const keptByteFactor = 3
	return time.Duration(file.RecordBytes+keptByteFactor*min(file.RecordBytes, FileBatchBytes)) * visitedByteCost
}
