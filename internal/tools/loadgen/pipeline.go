package loadgen

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"

	"bunting.example/wqkv/internal/core/command"
)

const (
	pipelineDepth = 8192
	// pipelineBytes bounds the values in flight when they are large.
	pipelineBytes  = 16 << 20
	attemptTimeout = 10 * time.Second
	retryDelay     = 20 * time.Millisecond
	// resolveTimeout bounds the retries of one request; it is below the default request retention.
	resolveTimeout = 2 * time.Minute
)

// pipeline visits a range of keys with many requests in flight and no goroutine per request.
type pipeline struct {
	ledger   *ledger
	store    Store
	progress io.Writer
	title    string
	// begin, if set, may replace the initial Get of a key.
	begin func(*pipelineSlot)
	// handle receives each definite result; it sets a further request and returns true to continue with the key.
	handle func(*pipelineSlot, *command.Result) (hasNext bool, err error)

	ctx       context.Context
	cancel    context.CancelCauseFunc
	nextIndex atomic.Int64
	endIndex  int
	slots     sync.WaitGroup
}

// pipelineSlot has one request in flight.
type pipelineSlot struct {
	pipeline *pipeline
	call     invocation
	request  command.Command
	callback func(*command.Result)
	// wasMissing tells the loader that this slot's previous key did not exist.
	wasMissing bool
}

// visitKeys runs the pipeline over the indexes in [first, end).
func (p *pipeline) visitKeys(ctx context.Context, first, end int) error {
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	defer p.cancel(nil)
	p.nextIndex.Store(int64(first))
	p.endIndex = end
	startTime := time.Now()
	for range min(pipelineDepth, pipelineBytes/max(p.ledger.plan.ValueSize, 1), end-first) {
		slot := &pipelineSlot{pipeline: p}
		slot.callback = slot.handleResult
		p.slots.Add(1)
		slot.startNextKey()
	}
	finished := make(chan struct{})
	go func() {
		p.slots.Wait()
		close(finished)
	}()
	bar := progressbar.NewOptions(max(end-first, 1), progressbar.OptionSetWriter(p.progress),
		progressbar.OptionSetDescription(p.title), progressbar.OptionShowCount(), progressbar.OptionSetWidth(20))
	defer func() { fmt.Fprintf(p.progress, " in %v\n", time.Since(startTime).Round(time.Millisecond)) }()
	ticker := time.NewTicker(500 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			_ = bar.Set(min(int(p.nextIndex.Load()), end-1) - first)
		case <-finished:
			if p.ctx.Err() == nil {
				_ = bar.Finish()
			}
			return context.Cause(p.ctx)
		}
	}
}

func (s *pipelineSlot) startNextKey() {
	p := s.pipeline
	index := int(p.nextIndex.Add(1) - 1)
	if index >= p.endIndex {
		p.slots.Done()
		return
	}
	s.call = p.ledger.beginInvocation(index, p.ledger.getTime())
	s.request.Kind, s.request.Key = command.Get, p.ledger.plan.appendKey(s.request.Key[:0], index)
	if p.begin != nil {
		p.begin(s)
	}
	s.submit()
}

func (s *pipelineSlot) submit() {
	if s.pipeline.ctx.Err() != nil {
		s.pipeline.slots.Done()
		return
	}
	s.pipeline.store.Submit(&s.request, time.Now().Add(attemptTimeout), s.callback)
}

func (s *pipelineSlot) handleResult(result *command.Result) {
	p := s.pipeline
	var hasNext bool
	var err error
	switch {
	case result.Status.IsDefinite():
		hasNext, err = p.handle(s, result)
	case isRetriable(result.Status) && p.ledger.getTime()-s.call.time < resolveTimeout:
		time.AfterFunc(retryDelay, s.submit)
		return
	default:
		err = fmt.Errorf("%v %q: %v: %s", s.request.Kind, s.request.Key, result.Status, result.Message)
	}
	switch {
	case err != nil:
		p.cancel(err)
		p.slots.Done()
	case hasNext:
		s.submit()
	default:
		s.startNextKey()
	}
}
