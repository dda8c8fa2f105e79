// Package affinity pins processes to CPUs.
package affinity

import (
	"fmt"
	"os/exec"
	"strconv"
)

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
