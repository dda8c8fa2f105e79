package keys_test

import (
	"fmt"
	"math"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/secret"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func buildShardWithKeys(keyCount int) *kvtest.Shard {
	shard := kvtest.NewLegacyShard()
	for index := range keyCount {
		shard.OverwriteKey(fmt.Append(nil, "account/", index), []byte("1000"))
	}
	return shard
}

func TestImportRecreatesNoKeyFromBeforeVersion4(t *testing.T) {
	const keyCount = 5 * keys.MaxPageKeys
	shard, setSecret := buildShardWithKeys(keyCount), secret.Range{LastHash: math.MaxUint64, Secret: secret.Secret{1}}.BuildCommand()
	view := shard.OpenView()
	defer view.Release()
	digest := view.Digest()
	if shard.Execute(setSecret); view.Digest() != digest {
		t.Error("the first secret modified a live view")
	}
	shard.OverwriteKey([]byte("later"), []byte("5"))
	shard.ReloadStore(t)
	shard.Execute(setSecret)
	for index := range keyCount {
		key := fmt.Append(nil, "account/", index)
		kvtest.AssertResult(t, shard.Execute(command.Command{Kind: command.Get, Key: key}), command.Result{Version: uint64(index + 1), Value: []byte("1000")})
		shard.DeleteKey(key)
		kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{}, string(key), "1000"), command.Result{Status: command.StatusRejected, Reason: command.ReasonDeleted})
	}
	shard.DeleteKey([]byte("later"))
	kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{}, "later", "7"), command.Result{Version: shard.Index})
}

func BenchmarkMarkMillionKeysImported(b *testing.B) {
	shard := buildShardWithKeys(1_000_000)
	for b.Loop() {
		shard.GetKeys().MarkKeysImported()
	}
}
