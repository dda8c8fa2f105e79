package router

import (
	"context"
	"slices"
	"sync"

	"bunting.example/wqkv/internal/network/poll"
)

const (
	// coresPerLoop sets the default of Config.LoopCount. A loop wakes its blocking callers, which use the other cores.
	coresPerLoop = 4
	// With minPacedOperations in flight, a loop that has sent a frame starts its next round after pacedRoundInterval.
	minPacedOperations = 256
)

// loop is a goroutine that reads some connections, runs their callbacks and writes their frames.
// An operation that starts and ends on one loop stays in one core's cache: see journal/client-cpu.md.
type loop struct {
	poller *poll.NestedPoller

	mutex sync.Mutex
	// queuedLinks have pending requests. A link queues itself once per frame, which bounds them.
	queuedLinks []*link
	// tasks has at most one element for each goroutine that waits in RunOnLoop.
	tasks []func()
}

// loopSet starts the loops on demand, and assigns them in turn.
type loopSet struct {
	mutex     sync.Mutex
	loops     []*loop
	nextIndex int
}

func (r *Router) selectLoop() (*loop, error) {
	set := &r.loops
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	if set.nextIndex == len(set.loops) {
		poller, err := poll.NewNested()
		if err != nil {
			return nil, err
		}
		added := &loop{poller: poller}
		if !r.startWorker(func() { r.runLoop(added) }) {
			poller.Close()
			return nil, r.ctx.Err()
		}
		set.loops = append(set.loops, added)
	}
	selected := set.loops[set.nextIndex]
	set.nextIndex = (set.nextIndex + 1) % r.config.LoopCount
	return selected, nil
}

// RunOnLoop runs task on one of the router's loops, like a callback, and waits for it. It must not overlap with Close.
// With a LoopCount of 1, the operations that task submits cost about half the CPU time of others.
func (r *Router) RunOnLoop(task func()) error {
	selected, err := r.selectLoop()
	if err != nil {
		return err
	}
	done := make(chan struct{})
	selected.mutex.Lock()
	selected.tasks = append(selected.tasks, func() {
		task()
		close(done)
	})
	selected.mutex.Unlock()
	selected.poller.Wake()
	<-done
	return nil
}

func (l *loop) queueLink(pending *link) {
	l.mutex.Lock()
	l.queuedLinks = append(l.queuedLinks, pending)
	l.mutex.Unlock()
	l.poller.Wake()
}

func (l *loop) runTasks() {
	l.mutex.Lock()
	tasks := l.tasks
	l.tasks = nil
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

// takeLinks moves the queued links to the end of links.
func (l *loop) takeLinks(links []*link) []*link {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	links = append(links, l.queuedLinks...)
	l.queuedLinks = slices.Delete(l.queuedLinks, 0, len(l.queuedLinks))
	return links
}

func (r *Router) runLoop(l *loop) {
	defer l.poller.Close()
	defer context.AfterFunc(r.ctx, l.poller.Wake)()
	var links []*link
	for r.ctx.Err() == nil {
		timeout := maxLoopWait
		for _, delayed := range links {
			timeout = min(timeout, delayed.sendAt-r.now())
		}
		startedAt := r.now()
		l.poller.Wait(timeout)
		l.runTasks()
		links = l.takeLinks(links)
		now := r.now()
		queuedCount := len(links)
		links = slices.DeleteFunc(links, func(pending *link) bool { return pending.sendFrame(now) })
		if len(links) < queuedCount && r.core.CountInFlight() >= minPacedOperations {
			poll.Pause(startedAt + pacedRoundInterval - r.now())
		}
	}
}
