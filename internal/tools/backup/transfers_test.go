package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/migrate"
	"bunting.example/wqkv/internal/testsupport/storetest"
)

const generatedSum = "20000"

// generateTransfers returns shards with generatedSum, and with transfers in every state, some to absent keys.
func generateTransfers(seed uint64) *storetest.Cluster {
	const accountCount = 20
	random := rand.New(rand.NewPCG(seed, 0))
	c := storetest.NewCluster(3 + random.IntN(4))
	for index := range accountCount {
		c.PutValue(fmt.Sprint("account/", index), "1000")
	}
	for range 100 {
		from := random.IntN(accountCount)
		to := (from + 1 + random.IntN(accountCount+3)) % (accountCount + 4)
		sent := c.DebitTransfer("", fmt.Sprint("account/", from), fmt.Sprint("account/", to), 1+random.Int64N(9))
		if step := random.IntN(3); sent != nil && step == 0 {
			c.CreditTransfer(sent)
		} else if sent != nil && step == 1 {
			c.FinishTransfer(sent)
		}
	}
	return c
}

func writeLegacyBackup(t *testing.T, c *storetest.Cluster) (directory string, manifest *Manifest) {
	var shards [][]*wqkvv1.ShardPart
	for _, store := range c.Stores {
		shards = append(shards, listParts(store, true))
	}
	return writeBackup(t, true, shards...)
}

func TestSumIsExactWhenNodesRepeatProofs(t *testing.T) {
	for seed := range uint64(50) {
		for _, repeatsProofs := range []bool{false, true} {
			if totals := sumShards(t, generateTransfers(seed), repeatsProofs); totals.Sum != generatedSum {
				t.Fatalf("seed %d: the totals are %+v, expected the sum %s", seed, totals, generatedSum)
			}
		}
	}
}

func TestBackupWithRepeatedProofsRestoresExactSum(t *testing.T) {
	for seed := range uint64(10) {
		directory, manifest := writeLegacyBackup(t, generateTransfers(seed))
		if manifest.Totals.Sum == generatedSum {
			t.Fatalf("seed %d: the backup has no duplicate transfer", seed)
		}
		opened := openBackup(t, directory)
		if message := opened.Manifest.Unmatched.String(); !strings.HasPrefix(message, "the wqkv that made the backup duplicated proofs") {
			t.Errorf("seed %d: the refusal is %q, expected only the cause", seed, message)
		}
		if restored := sumShards(t, restoreIntoStore(t, opened), false); restored.Balances != generatedSum || opened.Manifest.Totals.Sum != generatedSum {
			t.Fatalf("seed %d: the restore reports %+v and leaves %+v, expected the sum %s", seed, opened.Manifest.Totals, restored, generatedSum)
		}
	}
}

func TestOlderCommandMisreadsNoProofsOfCurrentNodes(t *testing.T) {
	for index, store := range generateTransfers(0).Stores {
		var repair migrate.UnmatchedBackup
		repair.BeginShards(1)
		for _, part := range listParts(store, false) {
			addRepairEvidence(&repair, 0, part)
		}
		if repair.HasMisreadProofs(0) {
			t.Errorf("the proofs of shard %d count as misread, although none is repeated", index+1)
		}
	}
}

// This is why such a backup still needs --accept-unmatched.
func TestRepeatedProofsDoNotDetermineACredit(t *testing.T) {
	buildManifest := func(isCredited bool) (*Manifest, *Totals) {
		c := storetest.NewCluster(3)
		first, second, other, merchant := c.FindKey(1, "payer"), c.FindKey(2, "payer"), c.FindKey(3, "other"), c.FindKey(3, "merchant")
		for _, key := range []string{first, second, other} {
			c.PutValue(key, "100")
		}
		c.FinishTransfer(c.DebitTransfer("first", first, other, 1))
		sent := c.DebitTransfer("second", second, merchant, 10)
		if isCredited {
			c.PutValue(merchant, "0")
			c.CreditTransfer(sent)
		} else {
			c.CreditTransfer(sent)
			c.PutValue(merchant, "10")
		}
		_, manifest := writeLegacyBackup(t, c)
		return manifest, sumShards(t, c, false)
	}
	credited, creditedTotals := buildManifest(true)
	refused, refusedTotals := buildManifest(false)
	if credited.Checksum != refused.Checksum || creditedTotals.Sum == refusedTotals.Sum {
		t.Errorf("the checksums are %s and %s for the sums %s and %s, expected equal backups of different sums", credited.Checksum, refused.Checksum, creditedTotals.Sum, refusedTotals.Sum)
	}
}

func TestOpenReadsPartsAboveFourMiB(t *testing.T) {
	directory, _ := writeBackup(t, true, []*wqkvv1.ShardPart{{LinkProofs: make([]byte, 5<<20), Entries: []*wqkvv1.Entry{{Key: "a", Value: []byte("7")}}}})
	if totals := sumShards(t, restoreIntoStore(t, openBackup(t, directory)), false); totals.Sum != "7" {
		t.Errorf("the restored sum is %s, expected 7", totals.Sum)
	}
}

// rewriteDoubtedOutcomes saves only the transfers in doubt, as applied.
func rewriteDoubtedOutcomes(t *testing.T, output *outputDirectory, manifest *Manifest, contents []shardContent) {
	_, err := joinShards(contents, "", "")
	unmatched, _ := errors.AsType[*payment.UnmatchedLinksError](err)
	*manifest.Transfers, err = output.writeShardFile(transfersName, func(write partVisitor) error {
		for _, doubted := range unmatched.InDoubt {
			requireNoError(t, write(&wqkvv1.ShardPart{Records: doubted.BuildRecord(true).Encoded}))
		}
		return nil
	})
	requireNoError(t, err)
}

func TestTransferWithForgottenAnswerRestoresAsExpired(t *testing.T) {
	c := storetest.NewCluster(2)
	payer, absent := c.FindKey(1, "payer"), c.FindKey(2, "absent")
	c.PutValue(payer, "100")
	rejected := c.DebitTransfer("rejected", payer, absent, 10)
	earlyCopy := listParts(c.Stores[0], false)
	c.FinishTransfer(rejected)
	c.FinishTransfer(c.DebitTransfer("", payer, absent, 1))
	for _, isLegacy := range []bool{false, true} {
		directory, _ := writeBackup(t, isLegacy, earlyCopy, listParts(c.Stores[1], false))
		opened := openBackup(t, directory)
		if listed := opened.Manifest.InDoubt; !isLegacy && (len(listed) != 1 || listed[0].From != payer || listed[0].To != absent || listed[0].Amount != 10) {
			t.Errorf("the transfers in doubt are %v, expected 10 from %s to %s", listed, payer, absent)
		}
		if result := restoreIntoStore(t, opened).ApplyWrite("rejected", command.Command{Kind: command.Resolve, Key: []byte(payer)}); result.Reason != command.ReasonExpired {
			t.Errorf("isLegacy %t: Resolve of a rejected transfer returned %+v, expected the reason expired", isLegacy, result)
		}
	}
}

// TestNewClusterRunsNoLegacyCode, in test/mutation, also runs this.
func TestUnmatchedBackupOfThisReleaseIsNotRepaired(t *testing.T) {
	c := storetest.NewCluster(2)
	payer, payee := c.FindKey(1, "payer"), c.FindKey(2, "payee")
	c.PutValue(payer, "100")
	c.PutValue(payee, "0")
	earlyCopy := listParts(c.Stores[0], false)
	c.FinishTransfer(c.DebitTransfer("", payer, payee, 10))
	directory, _ := writeBackup(t, false, earlyCopy, listParts(c.Stores[1], false))
	opened := openBackup(t, directory)
	if unmatched := opened.Manifest.Unmatched; unmatched == nil || unmatched.CreditOnlyCount != 1 || unmatched.MisreadCount != 0 {
		t.Fatalf("the manifest reports %+v, expected one credit without its debit", unmatched)
	}
	if totals := sumShards(t, restoreIntoStore(t, opened), false); totals.Sum != "110" {
		t.Errorf("the restored sum is %s, expected 110", totals.Sum)
	}
}
