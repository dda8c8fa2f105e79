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
