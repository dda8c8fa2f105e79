package kv_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/stateformat"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func setVersion(c *kvtest.Cluster) {
	for index, shard := range c.Shards {
		shard.Execute(kvtest.BuildSetVersion())
		c.ReloadShard(index)
	}
}

func listsUnkeyedRecords(t *testing.T, shard *kvtest.Shard) bool {
	view := shard.OpenView()
	defer view.Release()
	return slices.ContainsFunc(kvtest.SplitBlocks(kvtest.EncodeView(t, view)), func(block []byte) bool {
		return bytes.Equal(block, []byte{byte(stateformat.UnkeyedRecordsSection)})
	})
}

func TestUnkeyedRecordsOutlastVersion5(t *testing.T) {
	for name, test := range map[string]struct{ before, after func(c *kvtest.Cluster) }{
		"secret, then version": {after: func(c *kvtest.Cluster) {
			c.SetSecrets()
			setVersion(c)
		}},
		"version, then secret": {before: setVersion, after: (*kvtest.Cluster).SetSecrets},
		"restore into a new cluster": {after: func(c *kvtest.Cluster) {
			c.SetSecrets()
			setVersion(c)
			c.RestoreInto(2)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := kvtest.NewLegacyCluster(t, 1, nil)
			if test.before != nil {
				test.before(c)
			}
			c.PutValue("a", "100")
			add := kvtest.WithKey("add", kvtest.BuildAdd("a", 1))
			hold := kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 30, 5000))
			c.ExpectOutcome(add, "applied")
			c.ExpectOutcome(hold, "applied")
			test.after(c)
			c.ExpectOutcome(add, "expired") // the record does not name its key
			c.ExpectOutcome(hold, "applied")
			c.ExpectValues("a", "71")
			c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
			c.ExpectValues("a", "101")
		})
	}
}

func TestRestoreNoticesEachKindOfUnkeyedRecord(t *testing.T) {
	for expected, write := range map[string]command.Command{
		"expired": kvtest.WithKey("add", kvtest.BuildAdd("a", -30)),
		"applied": kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 30, 5000)),
	} {
		c := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 100})
		c.ExpectOutcome(write, "applied")
		c.SetSecrets()
		setVersion(c)
		c.RestoreInto(1)
		c.ExpectOutcome(write, expected)
		c.ExpectValues("a", "70")
	}
}

func TestNewShardLooksUpNoUnkeyedIdentity(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 100})
	c.ExpectOutcome(kvtest.WithKey("add", kvtest.BuildAdd("a", 1)), "applied")
	c.ExpectOutcome(kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 30, 5000)), "applied")
	c.SetSecrets()
	if listsUnkeyedRecords(t, c.Shards[0]) {
		t.Error("a new shard may have unkeyed records")
	}
}

func TestHoldIsForgottenBeforeItsClosingOnlyBelowVersion4(t *testing.T) {
	for _, test := range []struct {
		build    func(kvtest.Reporter, int, map[string]int64) *kvtest.Cluster
		expected string
	}{{kvtest.NewLegacyCluster, "40"}, {kvtest.NewCluster, "70"}} {
		c := test.build(t, 1, map[string]int64{"a": 100, "b": 0})
		hold := kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 30, 5000))
		c.ExpectOutcome(hold, "applied")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Capture, hold, 0), "transfer_pending")
		c.AdvanceClock(2 * kvtest.RetentionMs)
		c.ExpectOutcome(hold, "applied")
		c.ExpectValues("a", test.expected)
	}
}

func TestKeysWithoutSecretCountAsImportedAtVersion5(t *testing.T) {
	shard := kvtest.NewLegacyShard()
	shard.OverwriteKey([]byte("old"), []byte("1"))
	shard.Execute(kvtest.BuildSetVersion())
	shard.OverwriteKey([]byte("new"), []byte("1"))
	shard.Execute(kvtest.BuildSetVersion())
	shard.DeleteKey([]byte("old"))
	shard.DeleteKey([]byte("new"))
	arguments := command.ImportArguments{Absent: command.AbsentCreated, TrackedStartVersion: beginTrackedRun(t, shard, 1)} // only a tombstone refuses it
	kvtest.AssertResult(t, shard.ImportKey(arguments, "old", "1"), command.Result{Status: command.StatusRejected, Reason: command.ReasonDeleted})
	if shard.ImportKey(arguments, "new", "1").Reason != command.ReasonNone {
		t.Error("a key from after the SetVersion has left a tombstone")
	}
}

func TestStreamHasFormat3OnlyFromVersion5(t *testing.T) {
	c := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 100})
	c.SetSecrets()
	for _, expected := range []byte{2, 3} {
		header := kvtest.SplitBlocks(kvtest.EncodeView(t, c.Shards[0].OpenView()))[0]
		if actual := header[len(header)-1]; actual != expected {
			t.Errorf("at protocol version %d the stream has format %d, expected %d", c.Shards[0].GetVersion(), actual, expected)
		}
		setVersion(c)
	}
}

func TestUnknownVersionIsNeitherAppliedNorLoaded(t *testing.T) {
	shard := kvtest.NewShard()
	result := shard.Execute(command.SetVersionArguments{Version: protocol.Latest + 1}.BuildCommand())
	if result.Status != command.StatusInvalid || shard.GetVersion() != protocol.Latest {
		t.Errorf("the entry gave %v and protocol version %d, expected invalid and %d", result.Status, shard.GetVersion(), protocol.Latest)
	}
	blocks := kvtest.SplitBlocks(kvtest.EncodeView(t, shard.OpenView()))
	const versionPayloadIndex = 3
	blocks[versionPayloadIndex][0]++
	if _, err := kv.ReadStore(bytes.NewReader(kvtest.JoinBlocks(blocks))); !errors.Is(err, stateformat.ErrCorrupt) {
		t.Errorf("ReadStore: error = %v, expected %v", err, stateformat.ErrCorrupt)
	}
}
