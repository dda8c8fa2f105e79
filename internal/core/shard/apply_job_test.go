package shard

import "testing"

func TestTickDoesNotWaitForARunningJob(t *testing.T) {
	s := newShard(&Env{})
	s.machine.hasJob = true
	s.machine.job.mutex.Lock()
	defer s.machine.job.mutex.Unlock()
	if job := s.BeginApplyJob(); job != nil || !s.machine.hasJob {
		t.Errorf("BeginApplyJob returned %v with hasJob=%t, expected it to leave the running job", job, s.machine.hasJob)
	}
}

func TestReleaseBuffersKeepsOnlyTheBufferOfARecentJob(t *testing.T) {
	const capacity = 4096
	s := newShard(&Env{})
	job := &s.machine.job
	job.entries = make([]byte, capacity/2, capacity)
	s.releaseJobBuffers()
	if cap(job.entries) != capacity {
		t.Errorf("the capacity is %d after a job that used half, expected %d", cap(job.entries), capacity)
	}
	s.releaseJobBuffers()
	if job.entries != nil {
		t.Errorf("the capacity is %d after a period without a job, expected 0", cap(job.entries))
	}
	job.entries = make([]byte, capacity/16, capacity)
	s.releaseJobBuffers()
	if job.entries != nil {
		t.Errorf("the capacity is %d after a job that used a sixteenth, expected 0", cap(job.entries))
	}
}
