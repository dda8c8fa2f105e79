package cluster

// These faults need Config.HasMachines.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"time"

	"bunting.example/independent/machine"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// createMachine puts the node's data directory on the disk of a machine in directory.
func (n *Node) createMachine(directory string) (err error) {
	if n.Machine, err = machine.Create(directory); err != nil {
		return err
	}
	if n.clock, err = machine.CreateClock(directory); err != nil {
		return err
	}
	n.command = append(n.command, "--data-dir", filepath.Join(n.Machine.MountPoint, "data"))
	n.environment = append(n.environment, n.clock.Environment...)
	return nil
}

// CutPower stops nodes at one instant, and drops their unflushed writes and their runtime directories. Their connections stay
// open for silence, since a machine without power sends no reset. The next start of each has a new boot ID.
func CutPower(nodes []*Node, random *rand.Rand, silence time.Duration) (lostSectorCount int, err error) {
	for _, node := range nodes {
		node.Signal(syscall.SIGSTOP)
		lostSectorCount += node.Machine.CutPower(random)
	}
	time.Sleep(silence)
	KillNodes(nodes)
	for _, node := range nodes {
		node.Machine.PowerOff()
		err = errors.Join(err, node.ClearRuntimeDirectory())
	}
	return lostSectorCount, err
}

// SetClockOffset steps the wall clocks of nodes to the true time plus offset. They keep it through restarts and power losses.
func SetClockOffset(nodes []*Node, offset time.Duration) {
	for _, node := range nodes {
		node.clock.SetOffset(offset)
	}
}

// VerifyClockOffset fails unless the running node reports a wall clock that is a day ahead once it is set so.
// Without it, a binary that ignores the offset would pass every check of wrong clocks. It leaves the clock right.
func (n *Node) VerifyClockOffset(ctx context.Context) error {
	const offset = 24 * time.Hour
	n.clock.SetOffset(offset)
	defer n.clock.SetOffset(0)
	var info api.NodeInfo
	if err := n.CallAdmin(ctx, "GetNodeInfo", &api.GetNodeInfoRequest{}, &info); err != nil {
		return err
	}
	actual := time.Until(time.UnixMilli(info.UnixMs))
	if (actual - offset).Abs() > time.Minute {
		return fmt.Errorf("the clock of %s is %v ahead, expected %v: its binary must be linked dynamically, with CGO_ENABLED=1", n.Name, actual, offset)
	}
	return nil
}
