// Package cputime reads the CPU time of processes.
package cputime

import "github.com/prometheus/procfs"

// SumSeconds returns the user and system time of the processes so far.
func SumSeconds(processIDs []int) (seconds float64, err error) {
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return seconds, nil
}
