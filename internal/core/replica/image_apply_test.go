package replica

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
)

func TestDroppedEntriesOfAnImageStayInItsBase(t *testing.T) {
	config := Config{Table: quorum.Table{Epoch: 7, ReadThreshold: 1, WriteThreshold: 1, Members: []quorum.Member{{Node: 1, Votes: 1}}}}
	var image Image
	for _, next := range []entry{
		{1, commandEntry, []byte("first")}, {1, configEntry, config.appendTo(nil)}, {2, incarnationEntry, incarnation{1, 2, 3}.appendTo(nil)},
		{2, commandEntry, []byte("undecodable")}, {2, commandEntry, []byte("last")},
	} {
		image.log.append(next)
	}
	image.commitIndex = 5
	var applied []uint64
	for _, expected := range [][]uint64{nil, {1}, {1}} {
		image.ApplyOldEntries(func(index uint64, payload []byte) bool {
			if string(payload) == "undecodable" {
				return false
			}
			applied = append(applied, index)
			return true
		})
		if !slices.Equal(applied, expected) {
			t.Fatalf("applied the indexes %v, expected %v", applied, expected)
		}
	}
	if base := image.base; base.Position != (Position{2, 3}) || base.ConfigPosition != (Position{1, 2}) || base.Config.Table.Epoch != 7 || base.incarnations.findNewest(1) == nil {
		t.Errorf("the base is %+v, expected index 3, with the table and the incarnation", base)
	}
}
