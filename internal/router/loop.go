package router

import (
	"context"
	"slices"
	"sync"
	"time"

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
	// addedTasks has at most one element for each goroutine that waits in RunOnLoop.
	addedTasks []loopTask
}

// LoopTask returns the least delay until its next call, or that it is done.
type LoopTask = func() (delay time.Duration, isDone bool)

type loopTask struct {
	run   LoopTask
	runAt time.Duration
	done  chan struct{}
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

// RunOnLoop calls task on one of the router's loops, like a callback, until it is done. It must not overlap with Close.
// A call precedes the frames of a round, and needs no other goroutine. An idle loop rounds the delay up to a millisecond.
// With a LoopCount of 1, the operations that task submits cost about half the CPU time of others.
func (r *Router) RunOnLoop(task LoopTask) error {
	selected, err := r.selectLoop()
	if err != nil {
		return err
	}
	done := make(chan struct{})
	selected.mutex.Lock()
	selected.addedTasks = append(selected.addedTasks, loopTask{run: task, done: done})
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

// runTasks calls the added tasks, and those of tasks that are due. It returns the unfinished ones.
func (l *loop) runTasks(tasks []loopTask, now time.Duration) []loopTask {
	l.mutex.Lock()
	tasks = append(tasks, l.addedTasks...)
	l.addedTasks = nil
	l.mutex.Unlock()
	for index := len(tasks) - 1; index >= 0; index-- {
		task := &tasks[index]
		if now < task.runAt {
			continue
		}
		delay, isDone := task.run()
		task.runAt = now + delay
		if isDone {
			close(task.done)
			tasks = slices.Delete(tasks, index, index+1)
		}
	}
	return tasks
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
	var tasks []loopTask
	for r.ctx.Err() == nil {
		timeout := maxLoopWait
		for _, delayed := range links {
			timeout = min(timeout, delayed.sendAt-r.now())
		}
		startedAt := r.now()
		for _, task := range tasks {
			timeout = min(timeout, task.runAt-startedAt)
		}
		l.poller.Wait(timeout)
		tasks = l.runTasks(tasks, r.now())
		links = l.takeLinks(links)
		now := r.now()
		queuedCount := len(links)
		links = slices.DeleteFunc(links, func(pending *link) bool { return pending.sendFrame(now) })
		if len(links) < queuedCount && r.core.CountInFlight() >= minPacedOperations {
			poll.Pause(startedAt + pacedRoundInterval - r.now())
		}
	}
}
