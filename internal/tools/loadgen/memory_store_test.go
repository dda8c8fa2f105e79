package loadgen

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
)

// memoryStore answers from the production state machine, on one goroutine.
type memoryStore struct {
	requests chan func()
	state    *kv.Store
	index    uint64
	// intercept, if set, runs in place of apply, to inject faults.
	intercept func(request *command.Command, result *command.Result)
}

func newMemoryStore(t testing.TB) *memoryStore {
	s := &memoryStore{requests: make(chan func(), maxInFlight), state: kv.NewStore()}
	var server sync.WaitGroup
	server.Go(func() {
		for request := range s.requests {
			request()
		}
	})
	t.Cleanup(func() {
		close(s.requests)
		server.Wait()
	})
	return s
}

func (s *memoryStore) apply(request *command.Command, result *command.Result) {
	if encoded := request.AppendForCluster(nil, 1); request.Kind.IsRead() {
		s.state.Read(encoded, command.HashKey(request.Key), result)
	} else {
		s.index++
		s.state.Apply(s.index, encoded, command.HashKey(request.Key), result)
	}
	if result.Refusal == command.RefusalTransferPending {
		s.deliverTransfer(result)
	}
}

func (s *memoryStore) deliverTransfer(result *command.Result) {
	pending, relation := s.state.GetPayments().GetPendingTransfer()
	s.apply(new(pending.BuildCredit(1, pending.Sequence)), new(command.Result))
	settlement := command.AppendSettlement(nil, command.Delivery{Peer: pending.Destination, Sequence: pending.Sequence})
	s.apply(&command.Command{Kind: command.Settle, Value: settlement}, new(command.Result))
	pending.FillResult(relation, result)
}

func (s *memoryStore) Submit(request *command.Command, _ time.Time, done func(*command.Result)) {
	s.requests <- func() {
		var result command.Result
		if s.intercept != nil {
			s.intercept(request, &result)
		} else {
			s.apply(request, &result)
		}
		done(&result)
	}
}

func (s *memoryStore) Close() error { return nil }

func (s *memoryStore) getValue(key string) string {
	return string(execute(s, &command.Command{Kind: command.Get, Key: []byte(key)}).Value)
}

func (s *memoryStore) putValue(key, value string) {
	execute(s, &command.Command{
		Kind: command.Put, Key: []byte(key), Value: []byte(value), RequestID: command.NewRequestID(),
		Condition: command.Condition{Overwrite: true},
	})
}

func (s *memoryStore) BatchGet(_ context.Context, keys []string) (results []command.Result, err error) {
	for _, key := range keys {
		results = append(results, execute(s, &command.Command{Kind: command.Get, Key: []byte(key)}))
	}
	return results, nil
}

func (s *memoryStore) Scan(_ context.Context, prefix, cursor string, limit int) ([]command.ScanEntry, string, error) {
	firstHash, _ := strconv.ParseUint(cursor, 10, 64)
	var page command.ScanPage
	err := page.Decode(execute(s, &command.Command{
		Kind: command.Scan, Key: []byte(prefix),
		Scan: command.ScanArguments{Cursor: firstHash, Limit: uint32(limit)},
	}).Value)
	if page.Done {
		return page.Entries, "", err
	}
	return page.Entries, strconv.FormatUint(page.NextCursor, 10), err
}
