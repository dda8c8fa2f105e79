// Package affinity pins processes to CPUs.
package affinity

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// ListAllowedCPUs returns the numbers of the CPUs on which a process may run.
func ListAllowedCPUs(processID int) (cpus []string, err error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return nil, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return nil, err
	}
	for _, cpu := range status.CpusAllowedList {
		cpus = append(cpus, strconv.FormatUint(cpu, 10))
	}
	return cpus, nil
}

// AvoidProcess removes the CPUs of another process from those of this one and its later children, unless none would remain.
func AvoidProcess(processID int) error {
	own, err := ListAllowedCPUs(os.Getpid())
	if err != nil {
		return err
	}
	avoided, err := ListAllowedCPUs(processID)
	if err != nil {
		return err
	}
	remaining := slices.DeleteFunc(own, func(cpu string) bool { return slices.Contains(avoided, cpu) })
	return PinProcess(os.Getpid(), strings.Join(remaining, ","))
}

// PinProcess restricts all threads of a process to cpuList, in the syntax of taskset, unless
// that is empty. The Go runtime then adjusts GOMAXPROCS within a second.
func PinProcess(processID int, cpuList string) error {
	if cpuList == "" {
		return nil
	}
	output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", cpuList, strconv.Itoa(processID)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	return nil
}
