package engine_test

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

func TestStateCopyWithImpossiblePositionsIsRefused(t *testing.T) {
	t.Parallel()
	for name, indexes := range map[string]struct{ base, config uint64 }{
		"table is after the state":  {100, 200},
		"next index would overflow": {math.MaxUint64, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			status := c.getStatus(1)
			var base []byte
			for _, field := range []uint64{status.Term, indexes.base, status.Term, indexes.config} {
				base = binary.AppendUvarint(base, field)
			}
			// The table, no old table, no reason and no manual mark.
			base = append(quorum.Table{}.AppendTo(status.Table.AppendTo(base)), 0, 0)
			header := replica.Message{Kind: replica.StateCopy, Shard: dataShard, Term: status.Term, Payload: base}
			view := kv.NewStore().OpenView()
			defer view.Release()
			if err := c.nodes[3].receiveStateCopy(1, header.AppendTo(nil), view); !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("ReceiveStateCopy returned %v, expected %v", err, codec.ErrMalformed)
			}
			c.expectEqualReplicas()
		})
	}
}

func TestTruncatedFrameChangesNoAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	errorCount := 0
	c.intercept = func(sent frame) bool {
		if sent.to == 3 {
			for size := range sent.data {
				if c.nodes[3].engine.ReceiveFrame(sent.from, sent.data[:size]) != nil {
					errorCount++
				}
			}
		}
		return false
	}
	c.Put(1, "new")
	c.expectValue("new", allNodes...)
	c.expectEqualReplicas()
	if errorCount == 0 {
		t.Fatal("no truncated frame was reported as malformed")
	}
}

func TestLogWithImpossibleShardIDIsRefused(t *testing.T) {
	t.Parallel()
	// The first batch begins with its format, the length of its records, a record kind and shard 0.
	batch := collectSamples(t).batches[0]
	shardID := binary.AppendUvarint(nil, 1<<20)
	binary.LittleEndian.PutUint32(batch[1:], binary.LittleEndian.Uint32(batch[1:])+uint32(len(shardID)-1))
	if _, err := restoreBatches(t, slices.Replace(batch, 6, 7, shardID...)); err == nil || !strings.Contains(err.Error(), "shard 1048576") {
		t.Fatalf("Restore returned %v, expected an error that names shard 1048576", err)
	}
}
