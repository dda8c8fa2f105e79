package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// These keys have one XXH3 hash, also after any 16 bytes of identity.
const (
	collidingPrefix = "xmni1r0tMtC3k5iKkg7b2OCzO8MNfeRexY9NZCU1ImnKZulC"
	ownerKey        = collidingPrefix + "Ne3tMnjwF0vMzRUg"
	collidingKey    = collidingPrefix + "wHYn8NZl2Ob42gGn"
)

func TestUnkeyedRecordAnswersNoOtherKey(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := kvtest.NewLegacyCluster(t, 1, map[string]int64{ownerKey: 1000, collidingKey: 1000, "b": 0})
		deposit := identify(kvtest.BuildAdd(ownerKey, 500))
		closed := identify(kvtest.BuildTransfer(ownerKey, "b", 1, 5000))
		open := identify(kvtest.BuildTransfer(ownerKey, "b", 100, 5000))
		for _, write := range []command.Command{deposit, closed, open, kvtest.DeriveCommand(command.Void, closed, 0)} {
			c.ExpectOutcome(write, "applied")
		}
		c.Shards[0].Execute(kvtest.BuildSetVersion())
		c.SetSecrets()

		for _, write := range []command.Command{deposit, closed, open} {
			write.Key = []byte(collidingKey)
			c.ExpectOutcome(write, "expired")
			c.ExpectOutcome(write.BuildResolve(), "expired")
			for _, kind := range []command.Kind{command.Resolve, command.Capture, command.Void} {
				c.ExpectOutcome(kvtest.DeriveCommand(kind, write, 0), "expired")
			}
		}
		c.ExpectOutcome(deposit, "expired") // the true resend is indistinguishable

		c.ExpectOutcome(open, "applied")
		capture := kvtest.DeriveCommand(command.Capture, open, 0)
		c.AwaitOutcome(capture)
		c.ReloadShard(0)
		c.ExpectOutcome(capture, "applied")
		// The hold now has a keyed identity, and still the fingerprint of its release.
		c.ExpectOutcome(open, "applied")
		c.ExpectOutcome(open.BuildResolve(), "applied")
		open.Transfer.Amount++
		c.ExpectOutcome(open, command.StatusReused.String())
		c.ExpectOutcome(open.BuildResolve(), command.StatusReused.String())
		c.ExpectValues(ownerKey, "1400", collidingKey, "1000", "b", "100")
	})
}
