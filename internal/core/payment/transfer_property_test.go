package payment_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// paymentMachine runs transfers and holds whose credits and answers are lost, repeated and reordered.
type paymentMachine struct {
	*kvtest.Cluster
	// requests holds every request, and outcomes the first final result of each.
	requests []command.Command
	outcomes map[int]command.Result
	credits  []sentCredit
}

type sentCredit struct {
	transfer *payment.Transfer
	credit   command.Command
	answer   command.Result
}

var paymentAccounts = []string{"a", "b", "c", "d", "missing"}

const initialPaymentBalance = 100

func (m *paymentMachine) startRequest(t *rapid.T) {
	from, to := rapid.IntRange(0, 3).Draw(t, "from"), rapid.IntRange(1, 4).Draw(t, "offset")
	request := kvtest.BuildTransfer(paymentAccounts[from], paymentAccounts[(from+to)%5], rapid.Int64Range(1, 60).Draw(t, "amount"), 0)
	request.Transfer.HoldTimeoutMs = rapid.SampledFrom([]int64{0, 0, 50, 500}).Draw(t, "holdTimeoutMs")
	request = kvtest.WithKey(fmt.Sprint(len(m.requests)), request)
	if kind := rapid.SampledFrom([]command.Kind{0, 0, 0, command.Capture, command.Void, command.Resolve}).Draw(t, "kind"); kind != 0 && len(m.requests) > 0 {
		request = kvtest.DeriveCommand(kind, rapid.SampledFrom(m.requests).Draw(t, "named"), 1)
	}
	if m.requests = append(m.requests, request); rapid.IntRange(0, 9).Draw(t, "delay") > 0 {
		m.sendRequest(len(m.requests) - 1)
	}
}

func (m *paymentMachine) sendRequest(index int) {
	result := m.Execute(m.requests[index])
	if first, found := m.outcomes[index]; found && result.Reason == command.ReasonCanceled {
		kvtest.AssertResult(m.T, command.Result{Reason: result.Reason}, command.Result{Reason: first.Reason})
	} else if found {
		kvtest.AssertResult(m.T, result, first)
	} else if result.Status.IsDefinite() {
		m.outcomes[index] = result
	}
}

func (m *paymentMachine) resendRequest(t *rapid.T) {
	if len(m.requests) == 0 {
		t.Skip("no request")
	}
	m.sendRequest(rapid.IntRange(0, len(m.requests)-1).Draw(t, "request"))
}

func (m *paymentMachine) stepDelivery(t *rapid.T) {
	for _, unsettled := range m.ListTransfers() {
		m.credits = append(m.credits, sentCredit{unsettled, m.BuildCredit(unsettled), command.Result{Status: command.StatusUnknown}})
	}
	for range min(len(m.credits), 6) {
		sent := &m.credits[len(m.credits)-1-rapid.IntRange(0, len(m.credits)-1).Draw(t, "credit")]
		if rapid.Bool().Draw(t, "settle") {
			m.SettleTransfer(sent.transfer, sent.answer)
		} else {
			sent.answer = m.Execute(sent.credit)
		}
	}
}

// collectRecords does what a backup does with the views of one instant.
func (m *paymentMachine) collectRecords(visitKey func(key, value []byte), visitRecord func(kv.Record)) {
	var views []*kv.View
	for _, shard := range m.Shards {
		views = append(views, shard.OpenView())
		defer views[len(views)-1].Release()
	}
	for index, view := range views {
		view.Range(func(key, value []byte, _ uint64) bool { visitKey(key, value); return true })
		for record := range m.Shards[index].IterateBackup(view) {
			visitRecord(record)
		}
		for _, unsettled := range view.Payments.GetTransfers() {
			reader := codec.NewReader(unsettled.AppendTo(nil))
			visitRecord(kv.Record(payment.ReadTransfer(&reader).BuildRecord(slices.ContainsFunc(views[unsettled.Destination-1].Payments.GetLinks(), func(link payment.Link) bool {
				return int(link.Peer) == index+1 && link.IsCredited(unsettled.Sequence)
			}))))
		}
	}
}

func (m *paymentMachine) verifyTotal(t *rapid.T) {
	var total int64
	m.collectRecords(func(_, value []byte) {
		balance, _ := strconv.ParseInt(string(value), 10, 64)
		total += balance
	}, func(record kv.Record) { total += record.Amount })
	if total != 4*initialPaymentBalance {
		t.Fatalf("balances, holds and transfers sum to %d, expected %d", total, 4*initialPaymentBalance)
	}
}

func (m *paymentMachine) restoreBackup(t *rapid.T) {
	restored := kvtest.NewCluster(t, rapid.IntRange(1, 4).Draw(t, "shardCount"), nil)
	sendStep := func(shard *kvtest.Shard, step command.RestoreStep, value []byte) {
		request := command.RestoreArguments{Step: step, BackupID: 1, Records: value}.BuildCommand()
		request.ShardCount = uint32(len(restored.Shards))
		shard.Execute(request)
	}
	for _, shard := range restored.Shards {
		sendStep(shard, command.RestoreBegin, nil)
	}
	m.collectRecords(func(key, value []byte) {
		restored.Execute(command.Command{
			Kind: command.Import, Key: key, Value: value, RequestID: command.NewRequestID(),
			Import: command.ImportArguments{BackupID: 1},
		})
	}, func(record kv.Record) {
		cut, _, err := kv.CutRecord(record.Encoded)
		if err != nil || cut.Amount != record.Amount {
			t.Fatalf("CutRecord = %+v, %v; expected %+v", cut, err, record)
		}
		for _, shard := range restored.ListRecordShards(cut) {
			sendStep(shard, command.RestoreRecords, slices.Repeat(cut.Encoded, 2))
		}
	})
	for _, shard := range restored.Shards {
		sendStep(shard, command.RestoreFinish, nil)
	}
	m.Cluster, m.credits = restored, nil
}

func TestTransfersConserveMoney(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		balances := map[string]int64{}
		for _, account := range paymentAccounts[:4] {
			balances[account] = initialPaymentBalance
		}
		m := &paymentMachine{Cluster: kvtest.NewCluster(t, 3, balances), outcomes: map[int]command.Result{}}
		t.Repeat(map[string]func(*rapid.T){
			"startRequest": func(t *rapid.T) {
				for range 4 {
					m.startRequest(t)
				}
			},
			"resendRequest": m.resendRequest,
			"stepDelivery":  m.stepDelivery,
			"restoreBackup": m.restoreBackup,
			"setSecret": func(t *rapid.T) {
				m.SetSecret(rapid.IntRange(0, len(m.Shards)-1).Draw(t, "shard"), rapid.Byte().Draw(t, "secret"))
			},
			"resetLinks": func(t *rapid.T) {
				if inDoubt := m.ResetLinks(); len(inDoubt) > 0 {
					t.Fatalf("%+v are in doubt without a rollback", inDoubt)
				}
			},
			"advanceClock": func(t *rapid.T) { m.AdvanceClock(rapid.Int64Range(0, 100).Draw(t, "elapsedMs")) },
			"reloadShard":  func(t *rapid.T) { m.ReloadShard(rapid.IntRange(0, len(m.Shards)-1).Draw(t, "shard")) },
			"":             m.verifyTotal,
		})
		m.verifyBalances(t)
	})
}

// verifyBalances finishes every request, and compares the balances with the outcomes.
func (m *paymentMachine) verifyBalances(t *rapid.T) {
	for range 2 {
		for index := range m.requests {
			m.sendRequest(index)
		}
		m.DeliverTransfers()
		m.AdvanceClock(500)
	}
	changes := map[string]int64{}
	for index, request := range m.requests {
		amount, isApplied := request.Transfer.Amount, m.outcomes[index].Status == command.StatusOK
		if request.Transfer.HoldTimeoutMs > 0 {
			amount, isApplied = 1, m.Execute(kvtest.DeriveCommand(command.Capture, request, 1)).Status == command.StatusOK
		}
		if request.Kind == command.Transfer && isApplied {
			changes[string(request.Key)] -= amount
			changes[string(request.Transfer.Destination)] += amount
		}
	}
	for _, account := range paymentAccounts[:4] {
		m.ExpectValues(account, fmt.Sprint(initialPaymentBalance+changes[account]))
	}
	m.verifyTotal(t)
}
