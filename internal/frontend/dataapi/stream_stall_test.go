package dataapi

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

const bulkJobTimeout = 5 * time.Second

// bulkJob sends to shards 1 and 2 as fast as flow control allows, in virtual time. No operation ends by itself.
type bulkJob struct {
	window                  *streamWindow
	elapsed, messageTimeout time.Duration
	refusalCount            int
}

func (j *bulkJob) getTime() time.Time { return time.UnixMilli(0).Add(j.elapsed) }

func (j *bulkJob) runUntil(end time.Duration) {
	for w := j.window; j.elapsed < end; j.elapsed += backlogCheckInterval {
		now := j.getTime()
		if w.detectStalls(now); !w.canReceive(j.messageTimeout, now) {
			continue
		}
		operation := queuedOperation{make([]byte, 50), &messageTiming{arrivedAt: now, deadline: now.Add(bulkJobTimeout), timeout: j.messageTimeout}, true}
		for index := range maxMessageOperations {
			switch flow := w.getFlow(flowID{shard: quorum.ShardID(1 + index%2)}); {
			case w.canStart(flow):
				w.takeShare(flow, &operation, now)
			case w.admitToBacklog(flow, &operation):
				w.enqueueOperation(flow, operation)
			default:
				j.refusalCount++
			}
		}
	}
}

func TestStallOfAllShardsBlocksABulkJob(t *testing.T) {
	const beforeOverflow, afterOverflow = stallTimeout + backlogCheckInterval, stallTimeout * 3 / 2
	for name, test := range map[string]struct {
		answeringShard                       quorum.ShardID
		answerTime, duration, messageTimeout time.Duration
		expectsRefusals                      bool
	}{
		"no answer":              {duration: bulkJobTimeout / 2},
		"partial recovery":       {duration: bulkJobTimeout / 2, answeringShard: 1, answerTime: afterOverflow},
		"long stall":             {duration: bulkJobTimeout/2 + backlogCheckInterval, expectsRefusals: true},
		"message timeout":        {duration: 2 * stallTimeout, messageTimeout: time.Minute, expectsRefusals: true},
		"early answer elsewhere": {duration: 2 * stallTimeout, answeringShard: 3, answerTime: beforeOverflow, expectsRefusals: true},
		"late answer elsewhere":  {duration: 2 * stallTimeout, answeringShard: 3, answerTime: afterOverflow, expectsRefusals: true},
	} {
		job := bulkJob{window: newStreamWindow(), messageTimeout: test.messageTimeout}
		if job.runUntil(test.answerTime); test.answeringShard != 0 {
			job.window.noteAnswer(job.window.getFlow(flowID{shard: test.answeringShard}), 20)
		}
		job.runUntil(test.duration)
		if queuedBytes := job.window.stalled.queuedBytes; job.refusalCount > 0 != test.expectsRefusals || queuedBytes > maxBacklogBytes+MaxRequestBytes {
			t.Errorf("%s: %d refusals with %d bytes queued; expectsRefusals is %v", name, job.refusalCount, queuedBytes, test.expectsRefusals)
		}
	}
}
