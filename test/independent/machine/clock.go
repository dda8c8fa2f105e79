package machine

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

//go:embed preload/clock_offset.c
var clockLibrarySource string

// Clock is the wall clock of the processes that have Environment. Their monotonic clocks and the host's clock do not change.
// It has no effect on a statically linked program.
type Clock struct {
	Environment []string
	// offsetNs is shared with those processes, and stays mapped until this one exits.
	offsetNs *atomic.Int64
}

// CreateClock needs gcc. directory must be an absolute path.
func CreateClock(directory string) (*Clock, error) {
	const offsetBytes = 8
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	libraryPath := filepath.Join(directory, "clock_offset.so")
	compiler := exec.Command("gcc", "-O2", "-shared", "-fPIC", "-Wl,-z,now", "-o", libraryPath, "-x", "c", "-")
	compiler.Stdin = strings.NewReader(clockLibrarySource)
	if output, err := compiler.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("compile %s: %w: %s", libraryPath, err, output)
	}
	file, err := os.Create(filepath.Join(directory, "clock_offset"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(offsetBytes); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, offsetBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &Clock{Environment: []string{"LD_PRELOAD=" + libraryPath, "CLOCK_OFFSET_FILE=" + file.Name()}, offsetNs: (*atomic.Int64)(unsafe.Pointer(&memory[0]))}, nil
}

// SetOffset steps the clock to the true time plus offset.
func (c *Clock) SetOffset(offset time.Duration) { c.offsetNs.Store(int64(offset)) }
