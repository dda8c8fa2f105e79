package node

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// getKernelClockID names the boot and the time namespace's offsets, which define CLOCK_BOOTTIME. It is nil if they are unknown.
var getKernelClockID = sync.OnceValue(func() []byte {
	bootID, err := os.ReadFile(kernelBootIDPath)
	if err != nil {
		return nil
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel without time namespaces lacks the file
	return append(bootID, offsets...)
})

// readKernelClock returns the time since the boot, suspensions included, and the ID of that clock or nil.
func readKernelClock() (now time.Duration, clockID []byte) {
	var reading unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading) != nil {
		return 0, nil
	}
	return time.Duration(reading.Nano()), getKernelClockID()
}
