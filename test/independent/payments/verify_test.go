package payments

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/independent/cluster"
	api "bunting.example/wqkv/api/wqkv/v1"
)

var keyPadding = regexp.MustCompile("x{100,}")

// readFinalState waits until every payment has ended, and reads the balances and the statements.
func (w *workload) readFinalState() {
	for _, key := range w.record.Keys {
		w.waitUntil(func() error {
			var response api.GetAccountResponse
			w.invokeUntilAnswered(&api.GetAccountRequest{Key: key.Name}, &response)
			if account := response.Account; account.GetPendingCount() > 0 || account.GetPendingDebits() > 0 || account.GetPendingCredits() > 0 {
				return fmt.Errorf("%s still has payments in progress: %v", key.Name, account)
			}
			key.Held = response.Account.GetHeldAmount()
			return nil
		})
	}
	// Only an export shows the payments that a plain key has yet to post. With no pending debit left, they cannot cancel out.
	w.waitUntil(func() error {
		assets, err := w.exportAssets()
		for asset, amounts := range assets {
			if amounts.InTransit != 0 {
				return fmt.Errorf("%d %s are in transit", amounts.InTransit, asset)
			}
		}
		return err
	})
	for _, key := range w.record.Keys {
		key.Balance = w.invokeUntilAnswered(&api.GetRequest{Key: key.Name}, &api.GetResponse{}).Balance
		key.Statement, key.ChangeTimes = w.readStatementInTwoPeriods(key.Name)
	}
}

// verify reads the final state and checks the record. No client may be running.
func (w *workload) verify() {
	w.t.Helper()
	w.readFinalState()
	w.stopFeeds()
	for promise, descriptions := range Check(&w.record) {
		for _, description := range descriptions[:min(3, len(descriptions))] {
			w.t.Errorf("%s (%d violations): %.4000s", promise, len(descriptions), keyPadding.ReplaceAllString(description, "x"))
		}
	}
	w.compareDigests()
	w.t.Logf("%d payments, %d snapshots, feeds: %v, answers: %v", len(w.record.Payments), len(w.record.SnapshotSums), w.countFeedChanges(), w.countAnswers())
}

// compareDigests finds a replica whose state differs from that of another at the same index.
func (w *workload) compareDigests() {
	digests := map[[2]uint64]string{}
	for _, node := range w.ListMembers() {
		var response api.GetShardDigestsResponse
		w.waitUntil(func() error {
			return node.CallAdmin(w.t.Context(), "GetShardDigests", &api.GetShardDigestsRequest{}, &response)
		})
		for _, replica := range response.Digests {
			position := [2]uint64{uint64(replica.Shard), replica.AppliedIndex}
			if other, ok := digests[position]; ok && other != fmt.Sprint(replica.Digest) {
				w.t.Errorf("%s has %v, and another replica has the digest %s", node.Name, replica, other)
			}
			digests[position] = fmt.Sprint(replica.Digest)
		}
	}
}

// countAnswers counts the calls by their error code, reason or success.
func (w *workload) countAnswers() map[string]int {
	counts := map[string]int{}
	w.updateRecord(func() {
		for _, payment := range w.record.Payments {
			for _, call := range payment.Calls {
				if call.IsApplied {
					counts[call.Method]++
				} else if call.Reason == "canceled" {
					counts["canceled "+call.Method]++
				} else if call.Code+call.Reason != "" {
					counts[call.Code+call.Reason]++
				}
			}
		}
	})
	return counts
}

// backup has every write that was acknowledged before start, and none that was sent after end.
type backup struct {
	directory    string
	start, end   time.Duration
	restoreFlags []string
}

func (w *workload) takeBackup() backup {
	taken := backup{directory: w.t.TempDir(), start: w.getTime()}
	w.runCommand("backup", taken.directory, "--max-pause", "0s")
	taken.end = w.getTime()
	return taken
}

// verifyRestore restores taken, resends the payments that were running around it, closes their holds, and checks the result.
// A call that ended before the backup must be true of the restored cluster too.
func (w *workload) verifyRestore(taken backup, shardCount int) {
	config := cluster.Config{NodeCount: w.ReplicaCount, ReplicaCount: w.ReplicaCount, ShardCount: shardCount, InitFlags: []string{"--for-restore"}}
	config.HasMachines = w.HasMachines
	restored := &workload{
		testCluster: startCluster(w.t, fmt.Sprint("restored-", shardCount), buildCheckout, config),
		record:      Record{Keys: map[string]*Key{}, IsRestored: true, WrongClocks: w.record.WrongClocks},
	}
	defer cluster.KillNodes(restored.ListMembers())
	restored.origin = w.origin
	arguments := append([]string{"restore", taken.directory}, taken.restoreFlags...)
	if w.HasMachines {
		faults := machineFaults{workload: restored, random: rand.New(rand.NewPCG(*faultSeed, uint64(shardCount)))}
		faults.cutPowerDuringCommand(arguments...)
	} else {
		restored.runCommand(arguments...)
	}
	restored.exportSums()
	for name, key := range w.record.Keys {
		restored.record.Keys[name] = new(*key)
		restored.record.Keys[name].Listings = nil
	}
	restored.startFeeds()
	var group errgroup.Group
	group.SetLimit(32)
	for _, original := range w.record.Payments {
		payment := new(*original)
		payment.Calls = slices.DeleteFunc(slices.Clone(payment.Calls), func(call Call) bool {
			// An outcome that moved no money is kept only under an idempotency key.
			return call.End >= taken.start || !payment.HasIdempotencyKey && !call.IsApplied
		})
		restored.record.Payments = append(restored.record.Payments, payment)
		_, closedAt := payment.findAcknowledgements()
		if closedAt < taken.start-time.Second || payment.Start > taken.end {
			continue
		}
		group.Go(func() error {
			restored.resumePayment(payment)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	restored.verify()
}

func (w *workload) resumePayment(payment *Payment) {
	w.settle(payment, "Transfer")
	if payment.HoldTimeout > 0 {
		w.closeHold(payment, "Capture")
		w.closeHold(payment, "Void")
	}
}
