package keys_test

import (
	"fmt"
	"math"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/secret"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestDeletingOldBalancesFreesHalfOfTheirMemory(t *testing.T) {
	const keyCount = 10_000
	shard := buildShardWithKeys(keyCount)
	shard.Execute(secret.Range{LastHash: math.MaxUint64, Secret: secret.Secret{1}}.BuildCommand())
	initialBytes := shard.Stats().KeyBytes
	digests := map[*kv.View]uint64{}
	for index := range keyCount {
		if shard.DeleteKey(fmt.Append(nil, "account/", index)); index%1000 == 0 {
			if index%3000 == 0 {
				shard.ReloadStore(t)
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
		kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{}, fmt.Sprint("account/", index), "1000"), command.Result{Status: command.StatusRejected, Reason: command.ReasonDeleted})
	}
	kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{}, "other", "7"), command.Result{Version: shard.Index})
}
