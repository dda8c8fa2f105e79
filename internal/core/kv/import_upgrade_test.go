package kv

import (
	"fmt"
	"math"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func buildShardWithKeys(keyCount int) *testShard {
	shard := newTestShard()
	for index := range keyCount {
		shard.overwriteKey(fmt.Append(nil, "account/", index), []byte("1000"))
	}
	return shard
}

func TestImportRecreatesNoKeyFromBeforeVersion4(t *testing.T) {
	const keyCount = 5 * maxPageKeys
	shard, setSecret := buildShardWithKeys(keyCount), SecretRange{LastHash: math.MaxUint64, Secret: Secret{1}}.BuildCommand()
	view := shard.OpenView()
	defer view.Release()
	digest := view.Digest()
	if shard.execute(setSecret); view.Digest() != digest {
		t.Error("the first secret modified a live view")
	}
	shard.overwriteKey([]byte("later"), []byte("5"))
	shard.reloadStore(t)
	shard.execute(setSecret)
	for index := range keyCount {
		key := fmt.Append(nil, "account/", index)
		assertResult(t, shard.execute(command.Command{Kind: command.Get, Key: key}), command.Result{Version: uint64(index + 1), Value: []byte("1000")})
		shard.deleteKey(key)
		assertResult(t, shard.importKey(command.ImportArguments{}, string(key), "1000"), command.Result{Status: command.StatusRejected, Reason: command.ReasonDeleted})
	}
	shard.deleteKey([]byte("later"))
	assertResult(t, shard.importKey(command.ImportArguments{}, "later", "7"), command.Result{Version: shard.index})
}

func BenchmarkMarkMillionKeysImported(b *testing.B) {
	shard := buildShardWithKeys(1_000_000)
	for b.Loop() {
		shard.keys.markKeysImported()
	}
}
