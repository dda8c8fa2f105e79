package kv

import (
	"fmt"
	"math"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestDeletingOldBalancesFreesHalfOfTheirMemory(t *testing.T) {
	const keyCount = 10_000
	shard := buildShardWithKeys(keyCount)
	shard.execute(SecretRange{LastHash: math.MaxUint64, Secret: Secret{1}}.BuildCommand())
	initialBytes := shard.Stats().KeyBytes
	digests := map[*View]uint64{}
	for index := range keyCount {
		if shard.deleteKey(fmt.Append(nil, "account/", index)); index%1000 == 0 {
			if index%3000 == 0 {
				shard.reloadStore(t)
			}
			view := shard.OpenView()
			digests[view] = view.Digest()
		}
	}
	if remainingBytes := shard.Stats().KeyBytes; remainingBytes > initialBytes/2 {
		t.Errorf("the keys took %d bytes, and their tombstones take %d", initialBytes, remainingBytes)
	}
	for view, digest := range digests {
		if view.Digest() != digest {
			t.Fatal("a later tombstone modified a live view")
		}
	}
	for index := range keyCount {
		assertResult(t, shard.importKey(command.ImportArguments{}, fmt.Sprint("account/", index), "1000"), command.Result{Status: command.StatusRejected, Reason: command.ReasonDeleted})
	}
	assertResult(t, shard.importKey(command.ImportArguments{}, "other", "7"), command.Result{Version: shard.index})
}
