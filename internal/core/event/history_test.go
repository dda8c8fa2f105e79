package event

import (
	"reflect"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

func TestEqualShardEventsOfOneWindowAreSummarized(t *testing.T) {
	var history History
	slow, down := Event{VotesChanged, 3, "n3 is slow"}, Event{VotesChanged, 4, "n4 is down"}
	for shard := range quorum.ShardID(500) {
		history.SetTime(time.Duration(shard)*time.Millisecond, 1000+int64(shard))
		history.RecordShardEvent(shard, slow)
	}
	history.RecordShardEvent(7, down)
	if open, _ := history.TakeClosed(false); len(open) > 0 || len(history.List(maxSummariesPerKind)) != 2 {
		t.Fatalf("took %v and listed %v, expected two open summaries", open, history.List(maxSummariesPerKind))
	}

	history.SetTime(Window, 3000)
	history.RecordShardEvent(9, slow)
	expected := []Summary{{slow, 1000, 1499, 500, []quorum.ShardID{0, 1, 2, 3, 4, 5, 6, 7}}}
	if closed, _ := history.TakeClosed(false); !reflect.DeepEqual(closed, expected) {
		t.Errorf("took %v, expected %v", closed, expected)
	}
	expected = []Summary{{down, 1499, 1499, 1, []quorum.ShardID{7}}, {slow, 3000, 3000, 1, []quorum.ShardID{9}}}
	if remaining, _ := history.TakeClosed(true); !reflect.DeepEqual(remaining, expected) {
		t.Errorf("took %v at the end, expected %v", remaining, expected)
	}
}

func TestNodeEventsKeepTheirOrderWhenTheClockStepsBack(t *testing.T) {
	var history History
	expected := []Event{{NodeFaulty, 3, "down"}, {DiskRollback, 1, "evidence"}, {NodeHealthy, 3, "healthy"}, {NodeFaulty, 3, "down"}}
	for index, event := range expected {
		history.SetTime(time.Duration(index), int64(-index))
		history.RecordNodeEvent(event)
	}
	var actual []Event
	summaries, _ := history.TakeClosed(false)
	for _, summary := range summaries {
		actual = append(actual, summary.Event)
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("took %v, expected %v", actual, expected)
	}
}

func TestOneKindCannotEvictAnother(t *testing.T) {
	var history History
	history.RecordNodeEvent(Event{Kind: DiskRollback})
	for range maxSummariesPerKind + 100 {
		history.RecordNodeEvent(Event{Kind: NodeFaulty})
	}
	summaries, droppedCount := history.TakeClosed(false)
	if len(summaries) != 1+maxSummariesPerKind || summaries[0].Kind != DiskRollback || droppedCount != 100 {
		t.Errorf("took %d summaries, the first %v, and dropped %d events", len(summaries), summaries[0], droppedCount)
	}
}
