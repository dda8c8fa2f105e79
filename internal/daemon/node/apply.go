package node

import "bunting.example/wqkv/internal/core/shard"

// maxQueuedApplyJobs exceeds the usual number of replicas on a node, each of which has one job per tick.
const maxQueuedApplyJobs = 1024

// StartApplyJob implements engine.Host.
func (l *eventLoop) StartApplyJob(job *shard.ApplyJob) {
	select {
	case l.node.applyJobs <- job:
	default:
	}
}

func (n *Node) runApplyJobs() {
	for {
		select {
		case job := <-n.applyJobs:
			job.Run()
		case <-n.ctx.Done():
			return
		}
	}
}
