package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"

	"bunting.example/independent/machine"
)

// Process is a restartable child process. Only one goroutine may control it.
type Process struct {
	Name, Address string
	// Machine runs the process, unless it is nil.
	Machine *machine.Machine

	command         []string
	environment     []string
	logPath         string
	rejoinClusterID string

	running *exec.Cmd
	exited  chan struct{}
	// isStopping distinguishes a requested exit from a crash.
	isStopping atomic.Bool

	mutex   sync.Mutex
	crashes []string
}

// Start does nothing if the process is running.
func (p *Process) Start() error {
	if p.running != nil {
		return nil
	}
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	arguments := p.command
	if p.Machine != nil {
		launcher, err := p.Machine.Boot()
		if err != nil {
			return err
		}
		arguments = append(launcher, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append([]string{"GOMAXPROCS=2"}, p.environment...) // No WQKV_ variable of the caller may redirect it.
	if p.rejoinClusterID != "" {
		command.Env = append(command.Env, "WQKV_REJOIN_CLUSTER_ID="+p.rejoinClusterID)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	p.running, p.exited = command, exited
	p.isStopping.Store(false)
	go func() {
		defer close(exited)
		if err := command.Wait(); !p.isStopping.Load() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.crashes = append(p.crashes, fmt.Sprintf("%s exited by itself (%v): see %s", p.Name, err, p.logPath))
		}
	}()
	return nil
}

// SetBinary takes effect at the next Start.
func (p *Process) SetBinary(path string) {
	p.command[0] = path
}

// SetVariable sets an environment variable from the next Start on.
func (p *Process) SetVariable(name, value string) {
	p.environment = append(p.environment, name+"="+value) // exec uses the last value of a name.
}

// SetRejoinClusterID takes effect at the next Start. With an empty clusterID, an empty directory needs `wqkv node add`.
func (p *Process) SetRejoinClusterID(clusterID string) {
	p.rejoinClusterID = clusterID
}

// AllowExit makes the next exit of the running process count as requested.
func (p *Process) AllowExit() {
	p.isStopping.Store(true)
}

// Signal does nothing if the process is not running.
func (p *Process) Signal(signal syscall.Signal) {
	if p.running != nil {
		_ = p.running.Process.Signal(signal) // Fails only after an exit, which Start records.
	}
}

// Stop sends signal to all processes at once, and waits for their exits.
func Stop(signal syscall.Signal, processes ...*Process) {
	for _, p := range processes {
		p.isStopping.Store(true)
		p.Signal(signal)
	}
	for _, p := range processes {
		if p.running != nil {
			<-p.exited
			p.running = nil
		}
	}
}

// ListCrashes returns the exits that Stop did not request.
func (p *Process) ListCrashes() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.crashes
}
