package history_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

const historyRetentionMs = 640_000

// historyCluster has two shards with history, and an account in each.
type historyCluster struct {
	*kvtest.Cluster
	files    kvtest.HistoryFiles
	from, to string
	// positions has the end of each shard's records at the last takeRecords.
	positions [2]uint64
}

func newHistoryCluster(t kvtest.Reporter) *historyCluster {
	c := &historyCluster{Cluster: kvtest.NewCluster(t, 2, nil), files: kvtest.HistoryFiles{}}
	c.from = c.FindKeyInShard(1)
	c.to = c.FindKeyInShard(2)
	c.PutValue(c.from, "100")
	c.PutValue(c.to, "0")
	for _, shard := range c.Shards {
		shard.SetHistory(historyRetentionMs, kvtest.StartMs)
	}
	return c
}

func (c *historyCluster) openSnapshot(index int) *history.Snapshot {
	return new(c.Shards[index].GetHistory().OpenSnapshot())
}

// takeRecords returns the new records of the first shard, and then those of the second.
func (c *historyCluster) takeRecords() (records []history.Record) {
	for index := range c.positions {
		snapshot := c.openSnapshot(index)
		records = append(records, c.files.ReadAfter(snapshot, c.positions[index])...)
		c.positions[index] = snapshot.GetEnd().Position
	}
	return records
}

// expectChanges compares the new records, in which FROM and TO stand for the two accounts.
func (c *historyCluster) expectChanges(expected ...string) []history.Record {
	c.T.Helper()
	c.ReloadShard(0)
	c.ReloadShard(1)
	records := c.takeRecords()
	var actual []string
	for _, record := range records {
		actual = append(actual, strings.NewReplacer(" "+c.from+"|", " FROM|", " "+c.to+"|", " TO|").Replace(kvtest.DescribeChange(record)))
	}
	if !slices.Equal(actual, expected) {
		c.T.Fatalf("the changes are %q, expected %q", actual, expected)
	}
	return records
}

// annotate returns write as a router sends it.
func annotate(idempotencyKey, metadata string, write command.Command) command.Command {
	write = kvtest.WithKey(idempotencyKey, write)
	write.Metadata = []byte(metadata)
	write.AnnotateIdentity()
	return write
}

func buildPut(key, value string) command.Command {
	return command.Command{Kind: command.Put, Key: []byte(key), Value: []byte(value), Condition: command.Condition{Overwrite: true}}
}

func buildDelete(key string) command.Command {
	return command.Command{Kind: command.Delete, Key: []byte(key), Condition: command.Condition{Overwrite: true}}
}

func (c *historyCluster) openHold(idempotencyKey string) command.Command {
	hold := annotate(idempotencyKey, "hotel", kvtest.BuildTransfer(c.from, c.to, 30, 1000))
	c.Execute(hold)
	c.takeRecords()
	c.ReloadShard(0)
	return hold
}

func TestWritesOfOneKeyYieldOneRecordEach(t *testing.T) {
	c := newHistoryCluster(t)
	imported := command.Command{Kind: command.Import, Key: []byte(c.from), Value: []byte("7"), Import: command.ImportArguments{Create: true}}
	for index, step := range []struct {
		write    command.Command
		expected []string
	}{
		{kvtest.BuildAdd(c.from, -30), []string{"add -30 =70 |0|note"}},
		{kvtest.BuildAdd(c.from, -71), nil},
		{buildPut(c.from, "75"), []string{"put +5 =75 |2|note"}},
		{buildPut(c.from, "075"), []string{"put -75 =075 |3|note"}},
		{buildPut(c.from, "-4"), []string{"put -4 =-4 |4|note"}},
		{buildDelete(c.from), []string{"delete +4 = |5|note"}},
		{buildDelete(c.from), nil},
		{imported, []string{"import +7 =7 |7|note"}},
		{imported, nil},
	} {
		write := annotate(fmt.Sprint(index), "note", step.write)
		c.Execute(write)
		c.Execute(write)
		c.expectChanges(step.expected...)
	}
}

func TestBothSidesOfTransferHaveItsOrigin(t *testing.T) {
	c := newHistoryCluster(t)
	transfer := annotate("order", "lunch", kvtest.BuildTransfer(c.from, c.to, 30, 0))
	c.Execute(transfer)
	c.expectChanges("transfer_out -30 =70 TO|order|lunch")
	c.Execute(c.BuildCredit(c.ListTransfers()[0]))
	c.DeliverTransfers()
	c.Execute(transfer)
	c.expectChanges("transfer_in +30 =30 FROM|order|lunch")

	plain := kvtest.BuildTransfer(c.from, c.to, 1, 0)
	plain.RequestID = command.NewRequestID()
	// A Go client of protocol version 4 sends only the digest of its key.
	digested := kvtest.WithKey("old", plain)
	for _, write := range []command.Command{plain, digested} {
		c.AwaitOutcome(write)
		records := c.takeRecords()
		if len(records) != 2 || !records[0].HasIdentityOf(&write) || !records[1].HasIdentityOf(&write) || records[1].HasIdentityOf(&transfer) {
			t.Fatalf("the records are %+v, expected two with the identity %v", records, write.RequestID)
		}
	}
}

func TestRefusedTransferIsRefunded(t *testing.T) {
	c := newHistoryCluster(t)
	c.AwaitOutcome(annotate("order", "lunch", kvtest.BuildTransfer(c.from, "missing", 30, 0)))
	records := c.expectChanges("transfer_out -30 =70 missing|order|lunch", "refund +30 =100 missing|order|lunch")
	if records[1].Reason != command.ReasonDestinationNotFound {
		t.Fatalf("the refund has the reason %v, expected destination_not_found", records[1].Reason)
	}
}

func TestEveryClosingOfHoldYieldsRecord(t *testing.T) {
	c := newHistoryCluster(t)
	c.Execute(annotate("a", "hotel", kvtest.BuildTransfer(c.from, c.to, 30, 1000)))
	c.expectChanges("hold -30 =70 TO|a|hotel")
	c.AdvanceClock(1000)
	c.expectChanges("hold_expired +30 =100 TO|a|hotel")

	void := kvtest.DeriveCommand(command.Void, c.openHold("b"), 0)
	c.Execute(void)
	void.Metadata = []byte("too late")
	c.ExpectOutcome(void, "applied")
	c.expectChanges("void +30 =100 TO|b|hotel")

	capture := annotate("c", "two nights", kvtest.DeriveCommand(command.Capture, c.openHold("c"), 20))
	c.AwaitOutcome(capture)
	capture.Metadata = nil
	c.ExpectOutcome(capture, "applied")
	c.expectChanges("capture +10 =80 TO|c|two nights", "transfer_in +20 =20 FROM|c|two nights")

	c.AwaitOutcome(kvtest.DeriveCommand(command.Capture, c.openHold("d"), 0))
	whole := c.expectChanges("capture +0 =50 TO|d|hotel", "transfer_in +30 =50 FROM|d|hotel")[0]
	if !whole.KeepsKey || whole.Amount != 30 || whole.Version <= whole.PreviousVersion {
		t.Fatalf("the capture of a whole hold is %+v, expected a later version that leaves the key", whole)
	}
}

func TestDeferredRefundIsRecordedOnceItArrives(t *testing.T) {
	c := newHistoryCluster(t)
	hold := c.openHold("a")
	c.Execute(annotate("text", "", buildPut(c.from, "closed")))
	c.Execute(kvtest.DeriveCommand(command.Void, hold, 0))
	c.AdvanceClock(20_000)
	c.AdvanceClock(20_000)
	c.expectChanges("put -70 =closed |text|", "void +0 =closed TO|a|hotel")
	c.Execute(annotate("balance", "", buildPut(c.from, "1")))
	c.AdvanceClock(20_000)
	c.expectChanges("put +1 =1 |balance|", "refund +30 =31 TO|a|hotel")
}

func TestWriteOffYieldsRecord(t *testing.T) {
	c := newHistoryCluster(t)
	c.Execute(annotate("doubted", "lunch", kvtest.BuildTransfer(c.from, c.to, 30, 0)))
	c.SettleTransfer(c.ListTransfers()[0], command.Result{Status: command.StatusExpired})
	c.ResetLinks()
	records := c.expectChanges("transfer_out -30 =70 TO|doubted|lunch", "write_off +0 =70 TO|doubted|lunch")
	if records[1].Amount != 30 {
		t.Fatalf("the write-off has the amount %d, expected 30", records[1].Amount)
	}
}

func TestResendWithOtherMetadataIsRefused(t *testing.T) {
	c := newHistoryCluster(t)
	add := kvtest.BuildAdd(c.from, 1)
	c.ExpectOutcome(annotate("a", "order 1", add), "applied")
	c.ExpectOutcome(annotate("a", "order 2", add), "reused")
	c.ExpectOutcome(annotate("a", "", add), "reused")
	c.ExpectOutcome(new(annotate("a", "order 1", add)).BuildResolve(), "applied")
	// Whether the key's text travels depends on the client's release.
	c.ExpectOutcome(kvtest.WithKey("b", add), "applied")
	c.ExpectOutcome(annotate("b", "", add), "applied")
	c.expectChanges("add +1 =101 |a|order 1", "add +1 =102 ||")
}

func TestRestoreKeepsOriginsAndRecordsNoKeys(t *testing.T) {
	c := newHistoryCluster(t)
	hold := c.openHold("a")
	c.RestoreInto(2, command.SetHistoryArguments{RetentionMs: historyRetentionMs, MapVersion: 1, UnixMs: kvtest.StartMs}.BuildCommand())
	c.positions = [2]uint64{}
	c.expectChanges()
	c.AwaitOutcome(kvtest.DeriveCommand(command.Capture, hold, 0))
	c.expectChanges("capture +0 =70 TO|a|hotel", "transfer_in +30 =30 FROM|a|hotel")
}

func TestRestoreEndsEarlierPoints(t *testing.T) {
	shard := kvtest.NewShard()
	shard.SetHistory(historyRetentionMs, kvtest.StartMs)
	before := shard.GetHistory().GetEnd()
	shard.Execute(command.RestoreArguments{Step: command.RestoreBegin, BackupID: 1}.BuildCommand())
	expectPoint(t, shard, before, history.ErrExpired)
}

func TestHoldFromBeforeVersion5HasOriginOfItsClosing(t *testing.T) {
	c := &historyCluster{Cluster: kvtest.NewLegacyCluster(t, 2, nil)}
	c.from = c.FindKeyInShard(1)
	c.to = c.FindKeyInShard(2)
	c.SetSecrets()
	c.PutValue(c.from, "100")
	c.PutValue(c.to, "0")
	hold := kvtest.WithKey("a", kvtest.BuildTransfer(c.from, c.to, 30, 1000))
	c.Execute(hold)
	c.Execute(kvtest.WithKey("b", kvtest.BuildTransfer(c.from, c.to, 5, 0)))
	c.ExpectOutcome(command.SetHistoryArguments{RetentionMs: 1000, MapVersion: 1}.BuildCommand(), "unavailable")
	for _, shard := range c.Shards {
		shard.Execute(kvtest.BuildSetVersion())
		shard.SetHistory(historyRetentionMs, kvtest.StartMs)
	}
	c.Execute(annotate("a", "", kvtest.DeriveCommand(command.Capture, hold, 0)))
	c.DeliverTransfers()
	c.expectChanges("capture +0 =65 TO|a|", "transfer_in +5 =5 ||", "transfer_in +30 =35 FROM|a|")
}

func TestLargestRecordFitsItsBound(t *testing.T) {
	largest := history.Record{
		Version: math.MaxUint64, PreviousVersion: math.MaxUint64, Key: make([]byte, command.MaxKeyBytes), Delta: math.MinInt64,
		Content: history.ContentValue, Value: make([]byte, command.MaxValueBytes),
		Cause: history.Cause{
			Kind: history.KindVoid, Legs: make([]byte, command.MaxKeyLegsBytes), Amount: math.MaxInt64,
			Origin: command.Origin{IdempotencyKey: make([]byte, command.MaxIdempotencyKeyBytes), Metadata: make([]byte, command.MaxMetadataBytes)},
		},
	}
	stored := largest.Encode()
	if err := new(history.Record).Decode(stored); err != nil || stored.CountBytes() > history.MaxRecordBytes {
		t.Fatalf("the record has %d bytes and the error %v, expected at most %d", stored.CountBytes(), err, history.MaxRecordBytes)
	}
	batch := command.RestoreBatch{Stream: math.MaxUint16, Records: history.BuildChangeRecord(nil, stored).Encoded}
	step := command.RestoreArguments{Step: command.RestoreChainedRecords, BackupID: 1, Records: batch.AppendTo(nil)}.BuildCommand()
	if err := step.Validate(command.MaxValueBytes); err != nil {
		t.Errorf("a restore cannot send the record: %v", err)
	}
	for _, size := range []int{0, 1, len(stored.Body) - 1} {
		if new(history.Record).Decode(historyfile.Record{Body: stored.Body[:size]}) == nil {
			t.Errorf("a body that ends after %d bytes was accepted", size)
		}
	}
}
