package engine

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
)

// InspectReplica returns the local replica, or nil, for the simulator's invariant checks. The caller only reads it.
func (e *Engine) InspectReplica(id quorum.ShardID) *shard.Shard {
	if found := e.findShard(id); found != nil {
		return found.Shard
	}
	return nil
}

// InspectLookups returns Status.Lookups without the cost of the other fields.
func (e *Engine) InspectLookups() lookup.Status { return e.env.Lookups.GetStatus() }

// CountPendingRequests returns Status.PendingRequests without the cost of the other fields.
func (e *Engine) CountPendingRequests() int { return e.env.PendingRequests }

// FrameInspector lets the simulator select and trace frames by their messages.
type FrameInspector struct {
	// monitor has no peers, so it skips every health header.
	monitor  *health.Monitor
	messages []replica.Message
}

// DecodeMessages returns the messages of a well-formed frame, and in place of a shared one those that it stands for.
// They are valid until the next call.
func (f *FrameInspector) DecodeMessages(frame []byte) []replica.Message {
	if f.monitor == nil {
		f.monitor = health.NewMonitor(1, health.DefaultConfig(), 0)
	}
	reader := codec.NewReader(frame)
	readFrameHeader(&reader)
	f.monitor.ReadHeader(0, &reader, 0)
	for f.messages = f.messages[:0]; reader.Len() > 0 && reader.Err() == nil; {
		var message replica.Message
		message.Decode(&reader)
		if message.Kind == replica.SharedReadRequest || message.Kind == replica.SharedReadReply {
			_ = message.ExpandShared(func(single *replica.Message) { f.messages = append(f.messages, *single) }) // the frame is well-formed
		} else {
			f.messages = append(f.messages, message)
		}
	}
	return f.messages
}

// CountShardTicks returns the number of times that a replica's timers were visited.
func (e *Engine) CountShardTicks() uint64 { return e.counters.ShardTicks }

// CountStartedRequests returns the number of requests that have reached a replica.
func (e *Engine) CountStartedRequests() uint64 { return e.counters.Reads + e.counters.Writes }
