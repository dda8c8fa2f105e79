package backup

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestBackupListsWriteOffsOfAllShards(t *testing.T) {
	expected := []*wqkvv1.InDoubtTransfer{{From: "a", To: "b", Amount: 1}, {From: "a", To: "c", Amount: 2}, {From: "b", To: "a", Amount: 3}}
	directory, created := writeBackup(t, false,
		[]*wqkvv1.ShardPart{{WrittenOff: expected[:1]}, {WrittenOff: expected[1:2]}}, []*wqkvv1.ShardPart{{WrittenOff: expected[2:]}})
	for name, manifest := range map[string]*Manifest{"created": created, "opened": openBackup(t, directory).Manifest} {
		if !slices.EqualFunc(manifest.WrittenOff, expected, func(a, b *wqkvv1.InDoubtTransfer) bool { return proto.Equal(a, b) }) {
			t.Errorf("the %s backup lists the write-offs %v, expected %v", name, manifest.WrittenOff, expected)
		}
	}
}
