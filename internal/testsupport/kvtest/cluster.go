package kvtest

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/secret"
)

const (
	RetentionMs = 64_000
	// LifetimeMs is the time after which the records of one AdvanceClock have expired at every protocol version.
	LifetimeMs = RetentionMs * 5 / 4
	StartMs    = 1 << 40
)

// Cluster is the data shards of a cluster. Its methods do what their leaders would.
type Cluster struct {
	T                Reporter
	Shards           []*Shard
	ClockMs, stampMs int64
	attemptCount     uint64
}

// NewCluster returns the shards of a new cluster of the version that GetTestVersion returns, with balances.
func NewCluster(t Reporter, shardCount int, balances map[string]int64) *Cluster {
	return buildCluster(t, shardCount, balances, func(index int) *Shard {
		own := buildSecretRange(index, shardCount, 0xff)
		version := GetTestVersion(t)
		if version == protocol.Latest {
			return &Shard{Store: NewStore(own)}
		}
		shard := NewLegacyShard()
		if version == protocol.Version5 {
			shard.Execute(command.SetVersionArguments{Version: version}.BuildCommand())
		}
		if version >= protocol.Version4 {
			shard.Execute(own.BuildCommand())
		}
		return shard
	})
}

// NewLegacyCluster is NewCluster at protocol version 3. SetSecrets takes it to version 4.
func NewLegacyCluster(t Reporter, shardCount int, balances map[string]int64) *Cluster {
	return buildCluster(t, shardCount, balances, func(int) *Shard { return NewLegacyShard() })
}

func buildCluster(t Reporter, shardCount int, balances map[string]int64, buildShard func(index int) *Shard) *Cluster {
	c := &Cluster{T: t}
	for index := range shardCount {
		c.Shards = append(c.Shards, buildShard(index))
	}
	c.StampShards()
	for key, balance := range balances {
		c.PutValue(key, strconv.FormatInt(balance, 10))
	}
	return c
}

func buildSecretRange(index, shardCount int, seed byte) secret.Range {
	own := secret.Range{Secret: secret.Secret{seed, byte(index)}}
	own.FirstHash, own.LastHash = command.GetHashRange(quorum.ShardID(index+1), shardCount)
	return own
}

// GetLifetimeMs is LifetimeMs, or less for the table of an earlier protocol version.
func (c *Cluster) GetLifetimeMs() int64 {
	if c.Shards[0].GetVersion() < protocol.Version5 {
		return RetentionMs
	}
	return LifetimeMs
}

// StampShards starts a new term in every shard.
func (c *Cluster) StampShards() {
	c.stampMs++
	for _, shard := range c.Shards {
		shard.Execute(command.StampArguments{UnixMs: StartMs + c.stampMs}.BuildCommand())
	}
}

func (c *Cluster) FindShardID(key []byte) quorum.ShardID {
	return command.FindDataShard(command.HashKey(key), len(c.Shards))
}

func (c *Cluster) FindShard(key []byte) *Shard { return c.Shards[c.FindShardID(key)-1] }

func (c *Cluster) Execute(request command.Command) command.Result {
	request.ShardCount = uint32(len(c.Shards))
	return c.FindShard(request.Key).Execute(request)
}

func (c *Cluster) PutValue(key, value string) {
	c.Execute(command.Command{
		Kind: command.Put, Key: []byte(key), Value: []byte(value), RequestID: command.NewRequestID(),
		Condition: command.Condition{Overwrite: true},
	})
}

func (c *Cluster) GetValue(key string) string {
	return string(c.Execute(command.Command{Kind: command.Get, Key: []byte(key)}).Value)
}

func (c *Cluster) ExpectValues(keysAndValues ...string) {
	c.T.Helper()
	for index := 0; index < len(keysAndValues); index += 2 {
		if actual := c.GetValue(keysAndValues[index]); actual != keysAndValues[index+1] {
			c.T.Fatalf("%s is %q, expected %q", keysAndValues[index], actual, keysAndValues[index+1])
		}
	}
}

// ExpectOutcome executes request and compares "applied", the reason, or the name of an error status.
func (c *Cluster) ExpectOutcome(request command.Command, expected string) command.Result {
	c.T.Helper()
	result := c.Execute(request)
	if actual := DescribeOutcome(result); actual != expected {
		c.T.Fatalf("%v of %s gave %s, expected %s", request.Kind, request.Key, actual, expected)
	}
	return result
}

func DescribeOutcome(result command.Result) string {
	switch {
	case result.Status == command.StatusOK:
		return "applied"
	case result.Reason != command.ReasonNone:
		return result.Reason.String()
	case result.Refusal != command.RefusalNone:
		return result.Refusal.String()
	}
	return result.Status.String()
}

func (c *Cluster) ListTransfers() (transfers []*payment.Transfer) {
	for _, shard := range c.Shards {
		transfers = append(transfers, slices.Collect(shard.GetPayments().IterateTransfers)...)
	}
	return transfers
}

func (c *Cluster) BuildCredit(sent *payment.Transfer) command.Command {
	floor, _ := c.FindShard(sent.From).GetPayments().GetOutbox(sent.Destination)
	return sent.BuildCredit(c.FindShardID(sent.From), floor)
}

// SettleTransfer logs the destination's answer in the source, and returns the result of that entry.
func (c *Cluster) SettleTransfer(sent *payment.Transfer, answer command.Result) command.Result {
	delivery := command.Delivery{Peer: sent.Destination, Sequence: sent.Sequence, Reason: answer.Reason}
	entry := map[command.Status]command.Command{
		command.StatusOK:       {Kind: command.Settle, Value: command.AppendSettlement(nil, delivery)},
		command.StatusRejected: command.RefundArguments{Delivery: delivery}.BuildCommand(sent.From),
		command.StatusReused:   {Kind: command.Suspend, Value: command.AppendSuspension(nil, delivery, command.SuspensionUndelivered)},
		command.StatusExpired:  {Kind: command.Suspend, Value: command.AppendSuspension(nil, delivery, command.SuspensionInDoubt)},
		command.StatusUnknown:  {Kind: command.Settle},
	}[answer.Status]
	return c.FindShard(sent.From).Execute(entry)
}

func (c *Cluster) DeliverTransfers() {
	for _, sent := range c.ListTransfers() {
		c.SettleTransfer(sent, c.Execute(c.BuildCredit(sent)))
	}
}

// AdvanceClock starts the pending timeouts, lets elapsedMs pass and releases the holds that are due.
func (c *Cluster) AdvanceClock(elapsedMs int64) {
	for _, step := range []int64{0, elapsedMs} {
		c.ClockMs += step
		for _, shard := range c.Shards {
			shard.ExecuteAdvance(command.AdvanceArguments{ClockMs: c.ClockMs, RetentionMs: RetentionMs, UnixMs: StartMs + c.ClockMs})
			for _, release := range shard.GetPayments().ListReleases(1000) {
				shard.Execute(release)
			}
		}
	}
}

func (c *Cluster) ReloadShard(index int) {
	view := c.Shards[index].OpenView()
	defer view.Release()
	before := c.Shards[index].Store
	after := DecodeStore(c.T, EncodeView(c.T, view))
	if ComputeStoreDigest(after) != view.Digest() || after.CountDataBytes() != before.CountDataBytes() || after.Stats().Payments != before.Stats().Payments {
		c.T.Fatalf("shard %d differs after a reload: %+v, expected %+v", index+1, after.Stats(), before.Stats())
	}
	c.Shards[index].Store = after
}

// WithKey returns request with idempotencyKey as its identity.
func WithKey(idempotencyKey string, request command.Command) command.Command {
	if err := request.SetIdempotencyKey(idempotencyKey); err != nil {
		panic(err)
	}
	return request
}

func BuildAdd(key string, delta int64) command.Command {
	return command.Command{
		Kind: command.Add, Key: []byte(key),
		Add: command.AddArguments{Delta: delta, MaxBalance: command.NoMaxBalance},
	}
}

func BuildTransfer(from, to string, amount, holdTimeoutMs int64) command.Command {
	return command.Command{
		Kind: command.Transfer, Key: []byte(from),
		Transfer: command.TransferArguments{Destination: []byte(to), Amount: amount, HoldTimeoutMs: holdTimeoutMs},
	}
}

// DeriveCommand returns the Resolve, Capture or Void with the identity of write.
func DeriveCommand(kind command.Kind, write command.Command, amount int64) command.Command {
	return command.Command{
		Kind: kind, Key: write.Key, RequestID: write.RequestID, Flags: write.Flags & command.FlagIdempotencyKey,
		Capture: command.CaptureArguments{Amount: amount},
	}
}

// RunWithEachIdentity runs test with a function that gives a write a new identity of one kind.
func RunWithEachIdentity(t *testing.T, test func(t *testing.T, identify func(command.Command) command.Command)) {
	count := uint64(0)
	t.Run("request_id", func(t *testing.T) {
		test(t, func(write command.Command) command.Command {
			count++
			write.RequestID = command.BuildRequestID(StartMs, 0, count)
			return write
		})
	})
	t.Run("idempotency_key", func(t *testing.T) {
		test(t, func(write command.Command) command.Command {
			count++
			return WithKey(fmt.Sprint("payment-", count), write)
		})
	})
}

// AdvanceAndReload is AdvanceClock for one shard whose wall time is leadMs ahead.
func (c *Cluster) AdvanceAndReload(elapsedMs, leadMs int64, tracksRequestIDs bool) {
	c.ClockMs += elapsedMs
	advance := command.AdvanceArguments{ClockMs: c.ClockMs, RetentionMs: RetentionMs, UnixMs: StartMs + c.ClockMs + leadMs}
	advance.SetAnchor(command.ClockAnchor{BootID: 1}, 0)
	advance.SetWallTime(command.WallTime{UnixMs: advance.UnixMs, TracksRequestIDs: tracksRequestIDs})
	c.Shards[0].ExecuteAdvance(advance)
	c.ReloadShard(0)
}

// SaveShard returns a function that rolls the shard back to its present state. The leader after a rollback has a new stamp.
func (c *Cluster) SaveShard(index int) (rollBack func()) {
	view := c.Shards[index].OpenView()
	defer view.Release()
	encoded := EncodeView(c.T, view)
	return func() {
		c.Shards[index].Store = DecodeStore(c.T, encoded)
		c.StampShards()
	}
}

func (c *Cluster) SendLinkReset(index int, reset command.LinkReset) command.LinkReport {
	request := reset.BuildCommand()
	request.ShardCount = uint32(len(c.Shards))
	report, err := command.DecodeLinkReport(c.Shards[index].Execute(request).Value)
	if err != nil {
		c.T.Fatalf("the report of shard %d: %v", index+1, err)
	}
	return report
}

// ResetLinks does what `wqkv recover reset-links` does, and returns the transfers that it writes off.
func (c *Cluster) ResetLinks() (inDoubt []command.ReportedTransfer) {
	var epoch command.LinkEpoch
	resets := make([]command.LinkReset, len(c.Shards))
	for index := range resets {
		report := c.SendLinkReset(index, command.LinkReset{})
		epoch, inDoubt = max(epoch, report.HighestEpoch+1), append(inDoubt, report.InDoubt...)
		for _, doubted := range report.InDoubt {
			resets[index].WriteOffs = append(resets[index].WriteOffs, command.Delivery{Peer: doubted.Destination, Sequence: doubted.Sequence})
		}
	}
	for index, reset := range resets {
		reset.Epoch = epoch
		c.SendLinkReset(index, reset)
	}
	return inDoubt
}

func (c *Cluster) FindKeyInShard(shard quorum.ShardID) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint("account/", suffix); c.FindShardID([]byte(key)) == shard {
			return key
		}
	}
}

func (c *Cluster) CopyTransit(shard quorum.ShardID) (copied payment.ShardTransit) {
	view := c.Shards[shard-1].GetPayments().OpenView()
	copied.Implied = view.GetImpliedLinks()
	for _, link := range view.GetLinks() {
		copied.Links = link.AppendTo(copied.Links)
		copied.Proofs = link.AppendProofs(copied.Proofs)
	}
	for _, unsettled := range view.GetTransfers() {
		copied.Transfers, copied.Suspensions = unsettled.AppendTo(copied.Transfers), append(copied.Suspensions, byte(unsettled.Suspension))
	}
	return copied
}

// AwaitOutcome executes request, delivers the transfers, and returns the answer that the leader would give.
func (c *Cluster) AwaitOutcome(request command.Command) command.Result {
	result := c.Execute(request)
	pending, relation := c.FindShard(request.Key).GetPayments().GetPendingTransfer()
	if result.Refusal == command.RefusalTransferPending {
		answer := c.Execute(c.BuildCredit(pending))
		if result = c.SettleTransfer(pending, answer); answer.Status == command.StatusOK {
			pending.FillResult(relation, &result)
		}
	}
	return result
}

func (c *Cluster) SetSecret(index int, seed byte) {
	c.Shards[index].Execute(buildSecretRange(index, len(c.Shards), seed).BuildCommand())
}

// SetSecrets gives every shard a new secret, and reloads it.
func (c *Cluster) SetSecrets() {
	c.StampShards()
	for index := range c.Shards {
		c.SetSecret(index, byte(c.stampMs))
		c.ReloadShard(index)
	}
}

func (c *Cluster) ListRecordShards(record kv.Record) []*Shard {
	return c.Shards[command.FindDataShard(record.KeyHash, len(c.Shards))-1 : command.FindDataShard(record.GetLastKeyHash(), len(c.Shards))]
}

// RestoreInto replaces the shards by shardCount new ones with their backup. No credit may be unsettled.
func (c *Cluster) RestoreInto(shardCount int, firstSteps ...command.Command) {
	previous := c.Shards
	if previous[0].GetVersion() < protocol.Version5 {
		c.Shards = NewLegacyCluster(c.T, shardCount, nil).Shards
	} else {
		c.Shards = NewCluster(c.T, shardCount, nil).Shards
	}
	runStep := func(shards []*Shard, step command.RestoreStep, value []byte) {
		for _, shard := range shards {
			request := command.RestoreArguments{
				Step:        step,
				BackupID:    1,
				Records:     value,
				RetentionMs: RetentionMs,
			}.BuildCommand()
			request.ShardCount = uint32(shardCount)
			shard.Execute(request)
		}
	}
	restoreRecord := func(record kv.Record) bool {
		runStep(c.ListRecordShards(record), command.RestoreRecords, record.Encoded)
		return true
	}
	runStep(c.Shards, command.RestoreBegin, nil)
	for _, shard := range c.Shards {
		for _, step := range firstSteps {
			shard.Execute(step)
		}
	}
	for _, shard := range previous {
		view := shard.OpenView()
		for record := range shard.IterateBackup(view) {
			restoreRecord(record)
		}
		view.Range(func(key, value []byte, _ uint64) bool {
			c.Execute(command.Command{
				Kind: command.Import, Key: key, Value: value, RequestID: command.NewRequestID(),
				Import: command.ImportArguments{BackupID: 1, Create: true},
			})
			return true
		})
		for _, unsettled := range view.Payments.GetTransfers() {
			restoreRecord(kv.Record(unsettled.BuildRecord(false)))
		}
		view.Release()
	}
	runStep(c.Shards, command.RestoreFinish, nil)
	c.SetSecrets()
}

// These are a wall time and a step for tests of gaps.
const (
	GapTestStartMs = 1_800_000_000_000
	GapTestHourMs  = 3_600_000
)
