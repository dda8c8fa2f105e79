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

// AvoidProcess removes the CPUs of another process from those of this one and its later children, unless none would remain.
func AvoidProcess(processID int) error {
	var cpuLists [2][]uint64
	for index, id := range []int{os.Getpid(), processID} {
		process, err := procfs.NewProc(id)
		if err != nil {
			return err
		}
		status, err := process.NewStatus()
		if err != nil {
			return err
		}
		cpuLists[index] = status.CpusAllowedList
	}
	var remaining []string
	for _, cpu := range cpuLists[0] {
		if !slices.Contains(cpuLists[1], cpu) {
			remaining = append(remaining, strconv.FormatUint(cpu, 10))
		}
	}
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
