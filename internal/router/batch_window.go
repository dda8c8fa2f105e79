package router

import (
	"sync/atomic"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	maxBatchWindowBytes = 16 << 20
	resultOverheadBytes = 32
)

// batchWindow bounds the expected size of the responses that a router's BatchGet calls have
// requested. Without it, large values fill the nodes' send queues, and shed reads are retried
// until their deadline. Small values do not reach the bound, so a call takes one round trip.
type batchWindow struct {
	totalBytes atomic.Int64
	// shardBytes is indexed by the shard's ID modulo its length.
	shardBytes [1024]atomic.Int64
	// resultBytes is the expected size of a result. It rises at once and falls gradually.
	resultBytes atomic.Int64
}

func newBatchWindow() *batchWindow {
	window := &batchWindow{}
	window.resultBytes.Store(command.MaxValueBytes)
	return window
}

func (w *batchWindow) updateEstimate(valueBytes int64, resultCount int) {
	w.resultBytes.Store(max(valueBytes/int64(resultCount)+resultOverheadBytes, w.resultBytes.Load()/4))
}

// hasShare reports whether shard may have a further read.
func (w *batchWindow) hasShare(shard quorum.ShardID) bool {
	return admission.HasShare(int(w.getShardBytes(shard).Load()), int(w.totalBytes.Load()), maxBatchWindowBytes)
}

func (w *batchWindow) addBytes(shard quorum.ShardID, deltaBytes int64) {
	w.getShardBytes(shard).Add(deltaBytes)
	w.totalBytes.Add(deltaBytes)
}

func (w *batchWindow) getShardBytes(shard quorum.ShardID) *atomic.Int64 {
	return &w.shardBytes[int(shard)%len(w.shardBytes)]
}
