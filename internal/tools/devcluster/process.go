package devcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const logTailBytes = 2048

// process is one run of a node's command.
type process struct {
	node       Node
	handle     *os.Process
	logOffset  int64 // where this run's output starts in the log file
	isStopping atomic.Bool
	exited     chan struct{}
}

func startProcess(node Node, onExit func(id string, state *os.ProcessState)) (*process, error) {
	logFile, err := os.OpenFile(node.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &process{node: node, exited: make(chan struct{})}
	if p.logOffset, err = logFile.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, buildProcessAttributes()
	// WQKV_* variables meant for a client, such as its certificate, must not configure the nodes.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "WQKV_") })

	started := make(chan error)
	go func() {
		// The parent-death signal fires when the thread that started the child exits, so that thread stays locked.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		if started <- err; err != nil {
			return
		}
		_ = command.Wait() // ProcessState contains the outcome
		close(p.exited)
		if !p.isStopping.Load() {
			onExit(node.ID, command.ProcessState)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start node %s: %w", node.ID, err)
	}
	p.handle, p.node.PID = command.Process, command.Process.Pid
	return p, nil
}

// stopProcess asks for a graceful shutdown and kills the process after timeout.
// Signal errors are ignored: they mean that the process has already exited.
func (p *process) stopProcess(timeout time.Duration) {
	p.isStopping.Store(true)
	_ = p.handle.Signal(syscall.SIGTERM)
	_ = p.handle.Signal(syscall.SIGCONT) // a paused process cannot handle SIGTERM
	select {
	case <-p.exited:
	case <-time.After(timeout):
		_ = p.handle.Kill()
		<-p.exited
	}
}

// checkRunning returns an error with the end of the node's output if the process has exited.
func (p *process) checkRunning() error {
	select {
	case <-p.exited:
	default:
		return nil
	}
	output, err := os.ReadFile(p.node.LogFile)
	if err != nil {
		return fmt.Errorf("node %s exited during startup: %w", p.node.ID, err)
	}
	output = output[min(max(int(p.logOffset), len(output)-logTailBytes), len(output)):]
	return fmt.Errorf("node %s exited during startup; %s ends with:\n%s", p.node.ID, p.node.LogFile, output)
}
