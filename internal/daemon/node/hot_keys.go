package node

import (
	"context"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/monitoring/hotkeys"
)

// keySampler feeds a hotkeys.Tracker on the event loop. A result has no key, so a sample waits for it under its ticket.
type keySampler struct {
	hotkeys.Tracker
	// pending is indexed by ticket, and is valid for those whose replyTarget.isSampled is set.
	pending []hotkeys.Sample
}

// beginSample is called for a request that Skip has selected. body has passed checkRequest.
func (s *keySampler) beginSample(ticket engine.Ticket, shard quorum.ShardID, body []byte) {
	sample := hotkeys.Sample{Shard: shard, Weight: s.DrawWeight()}
	var request command.Command
	if err := request.Decode(body); err == nil && !request.Kind.ReadsAnyKey() && shard != quorum.SystemShard {
		sample.Key = string(request.Key)
	}
	for len(s.pending) <= int(ticket) {
		s.pending = append(s.pending, hotkeys.Sample{})
	}
	s.pending[ticket] = sample
}

func (s *keySampler) endSample(ticket engine.Ticket, kind command.Kind, status command.Status) {
	sample := s.pending[ticket]
	s.pending[ticket] = hotkeys.Sample{}
	switch {
	case status == command.StatusRedirect: // the leader counts the next attempt
		return
	case isFailure(status):
		sample.Class = hotkeys.Refusal
	case kind.IsRead():
		sample.Class = hotkeys.Read
	default:
		sample.Class = hotkeys.Write
	}
	s.Record(sample)
}

// GetKeySamples returns the samples of the requests of the last 4 to 5 s.
func (n *Node) GetKeySamples(ctx context.Context) (hotkeys.Window, error) {
	return queryLoop(ctx, n, func(*engine.Engine) (hotkeys.Window, error) {
		return n.loop.keySampler.GetWindow(n.loop.iterationTime), nil
	})
}
