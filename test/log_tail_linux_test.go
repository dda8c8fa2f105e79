package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

const sectorBytes = 512

// listChangedSectors returns the sectors of current's log segments that differ from earlier. It ignores new segments.
func listChangedSectors(current, earlier harness.DiskImage) (sectors [][]byte) {
	for name, content := range current {
		if !strings.HasPrefix(name, "log-") || len(earlier[name]) != len(content) {
			continue
		}
		for offset := 0; offset < len(content); offset += sectorBytes {
			if !bytes.HasPrefix(earlier[name][offset:], content[offset:offset+sectorBytes]) {
				sectors = append(sectors, content[offset:offset+sectorBytes])
			}
		}
	}
	return sectors
}

// corruptLogTails writes data, cuts the power of all nodes, corrupts what the victims have logged meanwhile, and restarts all.
func (c *testCluster) corruptLogTails(data dataSet, victims []devcluster.Node, corrupt func(sector []byte)) {
	markerPaths := c.listMarkerPaths()
	images := map[string]harness.DiskImage{}
	requireNoError(c.t, c.SignalNodes(syscall.SIGSTOP, c.Nodes...))
	for _, victim := range victims {
		image, err := harness.ReadDiskImage(victim.DataDirectory)
		requireNoError(c.t, err)
		images[victim.ID] = image
	}
	requireNoError(c.t, c.SignalNodes(syscall.SIGCONT, c.Nodes...))
	c.writeData(data)
	// The writes need only a quorum.
	for _, victim := range victims {
		c.waitUntil(func(context.Context) error {
			current, err := harness.ReadDiskImage(victim.DataDirectory)
			if err == nil && len(listChangedSectors(current, images[victim.ID])) == 0 {
				return fmt.Errorf("the log of %s has not changed", victim.ID)
			}
			return err
		})
	}
	requireNoError(c.t, c.KillNodes(c.Nodes...))
	for _, path := range markerPaths {
		requireNoError(c.t, os.Remove(path))
	}
	for _, victim := range victims {
		current, err := harness.ReadDiskImage(victim.DataDirectory)
		requireNoError(c.t, err)
		for _, sector := range listChangedSectors(current, images[victim.ID]) {
			corrupt(sector)
		}
		requireNoError(c.t, current.RestoreInPlace(victim.DataDirectory))
	}
	requireNoError(c.t, c.RestartNodes(c.t.Context(), c.Nodes...))
}

func TestCorruptLogTailIsToldFromPowerLoss(t *testing.T) {
	for name, corrupt := range map[string]func(sector []byte){
		"zeros":        func(sector []byte) { clear(sector) },
		"random bytes": func(sector []byte) { _, _ = rand.Read(sector) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5, 5, "--reweighting", "off")
			for _, victimCount := range []int{0, 2} {
				data := dataSet{"key", 2, 10 + victimCount}
				c.corruptLogTails(data, c.Nodes[:victimCount], corrupt)
				c.verifyData(data)
				requireNoError(t, errors.Join(c.WaitForRecovery(t.Context()), c.CompareDigests(t.Context())))
			}
			data := dataSet{"key", 2, 20}
			c.corruptLogTails(data, c.Nodes, corrupt)
			_ = c.requireReadsRefused(data.getKey(0), time.Second, c.Nodes...)
			if err := c.runCommand("recover", "clear-lost-state", "--all"); err == nil || !strings.Contains(err.Error(), "--accept-damage") {
				t.Fatalf("clear-lost-state returned %v, expected a refusal that names --accept-damage", err)
			}
			requireNoError(t, c.runCommand("recover", "clear-lost-state", "--all", "--accept-damage"))
			c.verifyData(dataSet{"key", 2, 12})
		})
	}
}
