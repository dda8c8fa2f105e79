package lookup

import (
	"errors"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// A job gives the disk all its reads at once. It takes tasks until it has maxJobReads, so that the last one still
	// fits a batch of 32. With 0.5 ms per batch, maxReadJobs serve about 900,000 reads/s.
	maxReadJobs = 16
	maxJobReads = 32 - archive.MaxOldRuns + 1
	// maxQueuedReads bounds the reads that wait for a job, apart from those of one task.
	maxQueuedReads = archive.MaxOldRuns * MaxSearches
)

// readTask is one request to the local disk.
type readTask struct {
	shard quorum.ShardID
	// search is nil for the request of a peer.
	search   *Search
	queuedAt time.Duration
	// reads and damaged belong to the job while that runs.
	reads   []read
	damaged []archive.Name
	finish  func()
}

// diskQueue has the reads of all shards, for this node and for its peers.
type diskQueue struct {
	tasks []*readTask
	// readCount is that of tasks. jobCount counts the jobs in flight.
	readCount, jobCount int
}

func (q *diskQueue) hasRoom() bool { return q.readCount < maxQueuedReads }

func (n *Node) queueTask(task *readTask) {
	task.queuedAt = n.host.GetTime()
	n.getSource(n.self).noteRequest(task.queuedAt)
	n.disk.tasks = append(n.disk.tasks, task)
	n.disk.readCount += len(task.reads)
}

func (n *Node) startReadJobs() {
	queue := &n.disk
	for len(queue.tasks) > 0 && queue.jobCount < maxReadJobs {
		tasks := n.takeTasks(maxJobReads)
		if len(tasks) == 0 {
			return
		}
		queue.jobCount++
		n.host.StartArchiveJob(&filesync.Job{
			Kind:   filesync.JobRead,
			Shard:  tasks[0].shard,
			Run:    func(disk archive.Disk) { runReads(disk, tasks) },
			Finish: func() { n.finishReadJob(tasks) },
		})
	}
}

// takeTasks removes tasks with readCount reads from the queue, and drops those that nobody waits for any more.
func (n *Node) takeTasks(readCount int) (tasks []*readTask) {
	queue := &n.disk
	for readCount > 0 && len(queue.tasks) > 0 {
		task := queue.tasks[0]
		queue.tasks[0] = nil
		queue.tasks = queue.tasks[1:]
		queue.readCount -= len(task.reads)
		if task.isAwaited(n.host.GetTime()) {
			tasks = append(tasks, task)
			readCount -= len(task.reads)
		}
	}
	return tasks
}

func (t *readTask) isAwaited(now time.Duration) bool {
	if t.search != nil {
		return t.search.finish != nil
	}
	return now-t.queuedAt < resendInterval
}

func runReads(disk archive.Disk, tasks []*readTask) {
	type taskRead struct {
		task   *readTask
		needed *read
	}
	taskReads := make([]taskRead, 0, len(tasks)*archive.MaxOldRuns)
	lookups := make([]archive.Lookup, 0, cap(taskReads))
	for _, task := range tasks {
		for index, needed := range task.reads {
			taskReads = append(taskReads, taskRead{task: task, needed: &task.reads[index]})
			key := archive.Key{Shard: task.shard, Name: needed.file.Name}
			lookups = append(lookups, archive.Lookup{Key: key, File: needed.file, Hash: needed.hash})
		}
	}
	archive.OpenLookups(disk, lookups, func(index int, file archive.File) {
		taskReads[index].task.runRead(taskReads[index].needed, file)
	})
}

func (t *readTask) runRead(needed *read, file archive.File) {
	var found command.Check
	err := file.VisitRecords(archive.Range{First: needed.hash, Last: needed.hash}, found.AddRecord)
	if err == nil {
		needed.isDone = true
		needed.found = found
	} else if isDamage(err) {
		t.damaged = append(t.damaged, needed.file.Name)
	}
}

func isDamage(err error) bool {
	var damage *archive.DamageError
	return errors.As(err, &damage)
}

func (n *Node) finishReadJob(tasks []*readTask) {
	now := n.host.GetTime()
	n.disk.jobCount--
	for _, task := range tasks {
		n.counters.DiskReads += uint64(len(task.reads))
		n.getSource(n.self).noteAnswer(now, now-task.queuedAt)
		for _, name := range task.damaged {
			n.host.NoteDamage(archive.Key{Shard: task.shard, Name: name})
		}
		task.finish()
	}
}
