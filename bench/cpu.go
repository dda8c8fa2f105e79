package main

import (
	"fmt"
	"strconv"

	"github.com/prometheus/procfs"
)

// cpuAssignment gives each server process its own CPUs, and the generator the remainder.
type cpuAssignment struct {
	servers   [replicaCount][]string
	generator []string
}

// assignCPUs divides the CPUs that this process may use. With cpusPerServer 0 nothing is pinned.
func assignCPUs(cpusPerServer int) (assignment cpuAssignment, err error) {
	if cpusPerServer == 0 {
		return assignment, nil
	}
	self, err := procfs.Self()
	if err != nil {
		return assignment, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return assignment, err
	}
	if cpusPerServer < 0 || cpusPerServer*replicaCount >= len(status.CpusAllowedList) {
		return assignment, fmt.Errorf("--cpus-per-server %d must be between 0 and %d", cpusPerServer, (len(status.CpusAllowedList)-1)/replicaCount)
	}
	for position, cpu := range status.CpusAllowedList {
		list := &assignment.generator
		if server := position / cpusPerServer; server < replicaCount {
			list = &assignment.servers[server]
		}
		*list = append(*list, strconv.FormatUint(cpu, 10))
	}
	return assignment, nil
}
