package backup

import (
	"os"
	"path/filepath"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// writeKeys returns a backup of one shard with one part per key.
func writeKeys(t *testing.T, keys ...string) string {
	var parts []*wqkvv1.ShardPart
	for _, key := range keys {
		parts = append(parts, &wqkvv1.ShardPart{Entries: []*wqkvv1.Entry{{Key: key, Value: []byte("1")}}})
	}
	directory, _ := writeBackup(t, false, parts)
	return directory
}

func TestRestoreReadsOnlyVerifiedParts(t *testing.T) {
	for name, keys := range map[string][]string{"changed": {"a", "other"}, "extended": {"a", "b", "other"}, "truncated": {"a"}} {
		directory := writeKeys(t, "a", "b")
		opened := openBackup(t, directory)
		requireNoError(t, os.Rename(filepath.Join(writeKeys(t, keys...), buildShardName(0)), filepath.Join(directory, buildShardName(0))))
		requireErrorText(t, opened.shards[0].visitParts(func(part *wqkvv1.ShardPart) error {
			if part.Entries[0].Key == "other" {
				t.Errorf("%s file: an unverified part was visited", name)
			}
			return nil
		}), "has changed")
	}
}

func TestRestoreIgnoresMovedSymbolicLink(t *testing.T) {
	link := filepath.Join(t.TempDir(), "latest")
	requireNoError(t, os.Symlink(writeKeys(t, "a", "b"), link))
	opened := openBackup(t, link)
	requireNoError(t, os.Remove(link))
	requireNoError(t, os.Symlink(writeKeys(t, "other"), link))
	if totals := sumShards(t, restoreIntoStore(t, opened), false); totals.Sum != "2" {
		t.Errorf("the restored sum is %s, expected 2", totals.Sum)
	}
}
