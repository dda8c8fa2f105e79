package engine_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// writeOffTransfers puts transferCount transfers from c.from in doubt, and writes them off with one acknowledged ResetLinks.
func (c *paymentCluster) writeOffTransfers(transferCount int) {
	c.T.Helper()
	for index := range transferCount {
		c.submitByKey(1, c.buildPayment(command.Transfer, fmt.Sprint("doubted-", index)))
	}
	var credits []sentCredit
	for range transferCount {
		credits = append(credits, c.takeCredit())
	}
	reset := command.LinkReset{Epoch: 1, KeepsWriteOffs: true}
	for _, credit := range credits {
		credit.complete(command.Result{Status: command.StatusExpired})
		reset.WriteOffs = append(reset.WriteOffs, command.Delivery{Peer: destinationShard, Sequence: credit.Credit.Delivery.Sequence})
	}
	c.Advance(settleDelay)
	built := reset.BuildCommand()
	built.ShardCount = uint32(c.clusterMap.CountDataShards())
	report, err := command.DecodeLinkReport(c.ExpectStatus(c.SubmitToShard(1, sourceShard, built), command.StatusOK).Value)
	if err != nil || report.WrittenOffCount != transferCount || report.StoppedCount != 0 {
		c.T.Fatalf("the reset gave %+v and the error %v, expected %d write-offs and no stopped link", report, err, transferCount)
	}
}

func TestEachWriteOffOfAKeyHasItsOwnVersion(t *testing.T) {
	t.Parallel()
	const transferCount = 3
	c := startStatementCluster(t)
	c.writeOffTransfers(transferCount)
	var previousVersion uint64
	writeOffCount := 0
	for _, record := range c.listTailRecords(1, sourceShard) {
		if record.Version <= previousVersion {
			t.Errorf("a %v has the version %d, expected one above %d", record.Kind, record.Version, previousVersion)
		}
		previousVersion = record.Version
		if record.Kind == history.KindWriteOff {
			writeOffCount++
		}
	}
	if writeOffCount != transferCount {
		t.Errorf("the history has %d write-offs, expected %d", writeOffCount, transferCount)
	}
}

func TestListChangesWaitsForAnAcknowledgedWriteOff(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	c.writeOffTransfers(1)
	c.crash(1) // the followers have the entry, and do not know that it is committed
	arguments := command.ListChangesArguments{Limit: 1, StartMs: math.MinInt64, EndMs: math.MaxInt64}
	const expectedCount = 4
	answerCount := 0
	for end := c.Now + 5*time.Second; answerCount < expectedCount && c.Now < end; c.Advance(stepInterval) {
		var reads []*scripted.Request
		for _, id := range allNodes[1:] {
			reads = append(reads, c.submitByKey(id, arguments.BuildCommand(c.from)))
		}
		for _, read := range reads {
			if !c.WaitForResult(read).Status.IsDefinite() {
				continue
			}
			answerCount++
			page, err := command.DecodeChangePage(read.Value)
			if err != nil || len(page.Changes) != 1 || page.Changes[0].Kind != history.KindWriteOff.String() {
				t.Fatalf("a replica lists %+v with the error %v, expected the write_off", page.Changes, err)
			}
		}
	}
	if answerCount < expectedCount {
		t.Fatalf("%d reads were answered, expected %d", answerCount, expectedCount)
	}
}
