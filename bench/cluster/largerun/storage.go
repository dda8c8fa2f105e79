package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
)

// runStorage runs the machine's nodes and its echo. Started again after a crash, it joins the step in progress.
func (m *machine) runStorage(ctx context.Context) error {
	listener, err := net.Listen("tcp", m.getListenAddress(m.getEchoOffset()))
	if err != nil {
		return err
	}
	defer listener.Close()
	go serveEchoes(listener)
	var nodes []*exec.Cmd
	for offset := range m.plan.NodesPerMachine {
		node, err := m.startNode(ctx, offset)
		if err != nil {
			return err
		}
		defer stopProcess(node)
		nodes = append(nodes, node)
	}
	steps := schedule{m, m.newRouter()}
	defer steps.router.Close()
	err = steps.followSteps(ctx, func(current *step, start time.Time) {
		var tasks sync.WaitGroup
		tasks.Go(func() { m.recordSamples(ctx, current, start, nodes) })
		for offset := range nodes {
			tasks.Go(func() { m.injectFaults(ctx, current, start, offset, nodes[offset].Process) })
		}
		tasks.Wait()
	})
	if err != nil {
		return err
	}
	end, err := steps.waitForStart(ctx, endStepName)
	sleepUntil(ctx, end)
	return err
}

func (m *machine) startNode(ctx context.Context, offset int) (*exec.Cmd, error) {
	name := m.getNodeName(m.index, offset)
	arguments := []string{
		"server", "--name", name, "--data-dir", filepath.Join(m.dataDirectory, name), "--listen", m.getListenAddress(offset),
		"--enable-fault-injection", "--insecure=" + strconv.FormatBool(m.tls == nil),
	}
	if m.zone != "" {
		arguments = append(arguments, "--zone", m.zone)
	}
	if m.plan.NodesPerMachine > 1 {
		arguments = append(arguments, "--machine", fmt.Sprint("m", m.index))
	}
	node := m.buildCommand(ctx, name, append(arguments, m.plan.ServerFlags...)...)
	return node, m.startLogged(node, name)
}

// startLogged starts process with its output in the data directory.
func (m *machine) startLogged(process *exec.Cmd, name string) error {
	logFile, err := os.OpenFile(filepath.Join(m.dataDirectory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	process.Stdout, process.Stderr = logFile, logFile
	return process.Start()
}

func stopProcess(process *exec.Cmd) {
	_ = process.Process.Kill() // it may have exited
	_ = process.Wait()
}

func (m *machine) injectFaults(ctx context.Context, current *step, start time.Time, offset int, node *os.Process) {
	delayMs := 0
	setDelay := func(nextMs int) {
		if nextMs != delayMs {
			delayMs = nextMs
			if _, err := m.callNode(ctx, offset, "SetFault", fmt.Sprintf(`{"network_delay": "%.3fs"}`, float64(delayMs)/1000)); err != nil {
				log.Print(err)
			}
		}
	}
	for index, window := range current.listWindows() {
		active, end := &current.Phases[index], current.getTime(start, window.ToSecond)
		if !sleepUntil(ctx, current.getTime(start, window.FromSecond)) || time.Now().After(end) {
			continue
		}
		if !m.isSelected(active) {
			active = &phase{}
		}
		setDelay(active.NetworkDelayMs)
		if active.IsProfiled && offset == 0 {
			go m.saveProfile(ctx, current.Name+"-"+active.Name, active.Seconds)
		}
		if active.PauseMs > 0 {
			pauseRepeatedly(ctx, node, time.Duration(active.PauseMs)*time.Millisecond, time.Duration(active.PauseIntervalMs)*time.Millisecond, end)
		}
		sleepUntil(ctx, end)
	}
	setDelay(0)
}

// pauseRepeatedly starts the first pause at a random offset within meanInterval, so that the machines are out of phase.
func pauseRepeatedly(ctx context.Context, node *os.Process, pause, meanInterval time.Duration, end time.Time) {
	meanGap := max(meanInterval-pause, time.Millisecond)
	for gap := rand.N(meanGap); time.Until(end) > gap+pause && timeutil.Sleep(ctx, gap); gap = meanGap/2 + rand.N(meanGap) {
		_ = node.Signal(syscall.SIGSTOP) // fails only if the node has exited
		time.Sleep(pause)
		_ = node.Signal(syscall.SIGCONT)
	}
}
