package resends

import (
	"testing"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

// Keys with one hash get the same identities, and each must have its own outcomes and holds: in memory, in files, and after a restore.
func TestCollidingKeysShareNoOutcome(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		l.isAlwaysDated = true
		executeOnKeys := func(keyCount int, write record.Request, expectedReason string, sign int64) {
			l.runConcurrently(keyCount, func(index int) error {
				own := write
				own.Key = record.BuildCollidingKey(index)
				own.Amount *= int64(1 + index/2) // Pairs of keys get equal arguments.
				return l.execute(own, expectedReason, map[string]int64{own.Key: sign * own.Amount})
			})
		}
		executeOnKeys(record.MaxCollidingKeys, l.buildCreation("", initialBalance), "", 1)
		for range 30 {
			executeOnKeys(record.MaxCollidingKeys, l.addIdentity(record.Request{Method: record.Add, Amount: 500}), "", 1)
			l.writePayments(20)
		}
		ninth := l.buildCreation(record.BuildCollidingKey(record.MaxCollidingKeys), 1)
		if response := c.settle(ninth); response.Code != "invalid_argument" {
			t.Fatalf("a ninth key with the same hash got %+v, expected invalid_argument", response)
		}
		l.balances[ninth.Key] = 0

		// Only the first key receives these two writes.
		salary := l.addIdentity(record.Request{Method: record.Add, Amount: 500})
		hold := l.addIdentity(record.Request{Method: record.Transfer, Key: record.BuildCollidingKey(0), To: l.getAccount(0), Amount: 100, HoldTimeout: time.Hour})
		executeOnKeys(1, salary, "", 1)
		executeOnKeys(1, hold, "", -1)
		l.openHolds = append(l.openHolds, hold)
		for index := 1; index < record.MaxCollidingKeys; index++ {
			salary.Key = record.BuildCollidingKey(index)
			requireNoError(t, l.execute(salary.BuildResolve(), "canceled", nil))
			capture := record.Request{Method: record.Capture, Key: salary.Key, IdempotencyKey: hold.IdempotencyKey, FirstSentUnixMs: hold.FirstSentUnixMs}
			if response := c.settle(capture); response.Reason != "hold_not_found" {
				t.Fatalf("%+v, whose hold is on another key, got %+v", capture, response)
			}
			l.writePayments(40)
		}

		// These two amounts have one fingerprint of 32 bits under the unkeyed hash of the second and third releases.
		add := record.Request{Method: record.Add, Key: "account/1", Amount: 18526, Create: true, IdempotencyKey: "order-1"}
		requireNoError(t, l.execute(add, "", map[string]int64{add.Key: add.Amount}))
		add.Amount = 32171
		if response := c.settle(add); response.Code != "failed_precondition" {
			t.Fatalf("%+v, whose identity has another amount, got %+v", add, response)
		}

		c.runCommand("backup", c.getPath("backup"), "--max-pause", "0s")
		backedUp := l.copyTo(nil)
		cluster.KillNodes(c.ListMembers())
		c.heal()
		l.closeOpenHolds(c.record.Origin)
		l.verify()
		cluster.KillNodes(c.ListMembers())
		backedUp.cluster = c
		backedUp.verifyRestore(c.getPath("backup"), 5)
	})
}
