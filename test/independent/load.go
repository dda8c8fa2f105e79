package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

var (
	registerKeys = listKeys(record.RegisterPrefix, 48)
	tallyKeys    = listKeys(record.TallyPrefix, 200)
	counterKeys  = listKeys(record.CounterPrefix, 2)
	accountKeys  = listKeys(record.MoneyPrefix, 40)
)

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

func (r *run) listAllKeys() []string {
	return slices.Concat(registerKeys, tallyKeys, counterKeys, accountKeys, payerKeys, expiryKeys, slices.Collect(maps.Values(r.probeKeys)),
		[]string{record.SourceKey, record.SinkKey, record.MissingKey, merchantKey, hotKey})
}

// pickSkewed returns the first key a fifth of the time, which makes it hot.
func pickSkewed(keys []string) string {
	if rand.N(5) == 0 {
		return keys[0]
	}
	return pickRandom(keys)
}

func newTally(key string) record.Request {
	return addIdentity(record.Request{Method: record.Add, Key: key, Amount: 1, Create: true})
}

// startLoad starts the clients. Readers are separate from writers, so that reads go on while writes wait to be settled.
func (r *run) startLoad() {
	var ctx context.Context
	ctx, r.stopLoad = context.WithCancel(r.ctx)
	for _, kind := range []struct {
		clientCount int
		maxPause    time.Duration
		step        func()
	}{
		{16, 60 * time.Millisecond, r.writeRegister},
		{8, 60 * time.Millisecond, r.writeTally},
		{24, 30 * time.Millisecond, r.writeTallyWithGoClient},
		{4, 60 * time.Millisecond, r.incrementCounter},
		{12, 60 * time.Millisecond, r.transferMoney},
		{1, 10 * time.Millisecond, r.transferToSink},
		{12, 60 * time.Millisecond, r.openAndCloseHold},
		{24, 60 * time.Millisecond, r.readKey},
		{48, 200 * time.Millisecond, r.readPopularKey},
		{2, 20 * time.Millisecond, r.readSinkThenSource},
		{2, 200 * time.Millisecond, r.readBatch},
		{1, time.Second, r.scanRegisters},
		{2, 500 * time.Millisecond, r.repeatOldWrite},
		{2, 200 * time.Millisecond, r.forceReweight},
		{1, 400 * time.Millisecond, r.exportSnapshot},
	} {
		for range kind.clientCount {
			r.clients.Go(func() { r.repeatStep(ctx, kind.maxPause, kind.step) })
		}
	}
}

func (r *run) repeatStep(ctx context.Context, maxPause time.Duration, step func()) {
	for ctx.Err() == nil {
		step()
		r.sleep(rand.N(maxPause))
	}
}

// startClients starts clients for one phase. stop waits for their last steps.
func (r *run) startClients(clientCount int, maxPause time.Duration, step func()) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() { r.repeatStep(ctx, maxPause, step) })
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (r *run) writeRegister() {
	request := record.Request{Key: pickSkewed(registerKeys), Method: pickRandom([]record.Method{record.Put, record.Put, record.Add, record.Add, record.Delete})}
	if request.Method == record.Add {
		request.Amount, request.Create = rand.N[int64](800)-400, rand.N(2) == 0
		request.MaxBalance = pickRandom([]int64{0, 700})
	} else if request.Overwrite = rand.N(4) == 0; !request.Overwrite {
		request.ExpectedVersion = r.sendAnywhere(record.Request{Method: record.Get, Key: request.Key}).Version
	}
	if request.Method == record.Put {
		request.Amount = rand.N[int64](1000)
	}
	r.executeWrite(addIdentity(request))
}

func (r *run) writeTally() {
	request := newTally(pickSkewed(tallyKeys))
	if r.executeWrite(request).Applied && rand.N(10) == 0 {
		request.Amount++
		r.sendAnywhere(pickRetry(request))
	}
}

// writeTallyWithGoClient has a long timeout, so that the client's own hedging and retries decide the outcome.
func (r *run) writeTallyWithGoClient() {
	request := newTally(pickSkewed(tallyKeys))
	r.settleWrite(request, r.send(r.targets.goClient, request, 3*time.Second))
}

func (r *run) incrementCounter() {
	request := record.Request{Method: record.Update, Key: pickRandom(counterKeys)}
	var response record.Response
	call := r.measureCall(r.targets.goClient, pickTimeout(), func(ctx context.Context) {
		response = r.targets.client.Increment(ctx, &request)
	})
	call.Request, call.Response = request, response
	r.addCall(call)
	if request.RequestID != "" {
		r.settleWrite(request.BuildResolve(), response)
	}
}

// repeatOldWrite repeats a write from any earlier phase. A request ID is repeated only in the first half of its retention.
func (r *run) repeatOldWrite() {
	var call record.Call
	r.updateRecord(func(rec *record.Record) { call = pickRandom(rec.Calls) })
	isRetained := call.IdempotencyKey != "" || call.RequestID != "" && r.getTime()-call.Start < 5*time.Minute
	if isRetained && call.IsFinal() && call.Method != record.Update {
		r.sendAnywhere(pickRetry(call.Request))
	}
}

func (r *run) readKey() {
	keys := pickRandom([][]string{registerKeys, registerKeys, registerKeys, tallyKeys, tallyKeys, accountKeys, accountKeys, counterKeys})
	r.sendAnywhere(record.Request{Method: record.Get, Key: pickSkewed(keys)})
}

// readPopularKey has enough callers in one client that they share requests whenever the key's shard is late.
func (r *run) readPopularKey() {
	r.send(r.targets.goClient, record.Request{Method: record.Get, Key: tallyKeys[0]}, pickTimeout())
}

func (r *run) readBatch() {
	t := r.pickTarget()
	if reader, ok := t.Driver.(driver.BatchReader); ok {
		keys := []string{pickSkewed(registerKeys), pickSkewed(registerKeys), pickSkewed(tallyKeys), pickSkewed(accountKeys)}
		r.recordReads(t, keys, reader.ReadKeys)
	}
}

func (r *run) scanRegisters() {
	r.recordReads(r.targets.goClient, registerKeys, func(ctx context.Context, keys []string) []record.Response {
		return r.targets.client.ScanKeys(ctx, record.RegisterPrefix, keys)
	})
}

func (r *run) recordReads(t target, keys []string, read func(context.Context, []string) []record.Response) {
	var responses []record.Response
	call := r.measureCall(t, time.Second, func(ctx context.Context) { responses = read(ctx, keys) })
	for index, response := range responses {
		call.Request, call.Response = record.Request{Method: record.Get, Key: keys[index]}, response
		r.addCall(call)
	}
}

// forceReweight proposes a random table. The policy refuses many, and a fault makes others fail.
func (r *run) forceReweight() {
	node, shard := pickRandom(r.cluster.ListMembers()), uint32(rand.N(r.shardCount+1))
	var table api.ShardStatus
	if node.CallAdmin(r.ctx, "ShowShard", &api.ShowShardRequest{Target: &api.ShowShardRequest_Shard{Shard: shard}}, &table) != nil {
		return
	}
	baseVotes := 1 + rand.N[uint32](3)
	for _, member := range table.Members {
		member.Votes = baseVotes
	}
	for range 1 + rand.N(2) {
		pickRandom(table.Members).Votes = pickRandom([]uint32{0, baseVotes + 1, baseVotes + 1, 2 * baseVotes})
	}
	var changed api.ShardStatus
	request := &api.ReweightRequest{Target: &api.ReweightRequest_Shard{Shard: shard}, Members: table.Members}
	if node.CallAdmin(r.ctx, "Reweight", request, &changed) == nil && changed.Epoch > table.Epoch {
		r.addCount(record.CountReweights, 1)
	}
}
