package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"syscall"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

// upgradeCluster follows docs/upgrading.md under load. All later phases therefore run on data of the released commit.
// The proxy, which contains the released Go client, is upgraded last.
func (r *run) upgradeCluster() error {
	if err := cluster.WaitUntil(r.ctx, recoveryTimeout, func() error {
		if call := r.sendUnrecorded(r.targets.proxy[0], record.Request{Method: record.Get, Key: hotKey}, time.Second); call.Code != "" {
			return fmt.Errorf("the proxy does not serve: %v", call)
		}
		return nil
	}); err != nil {
		return err
	}
	var openHolds []record.Request
	for range 20 {
		hold := newHold()
		hold.HoldTimeout = time.Hour
		r.sendDuringUpgrade(hold)
		openHolds = append(openHolds, hold)
	}
	stopTallies := r.startClients(16, 30*time.Millisecond, r.writeAndReadDuringUpgrade)
	stopPayments := r.startClients(16, 30*time.Millisecond, r.payDuringUpgrade)
	err := r.upgradeNodes()
	for _, hold := range openHolds {
		r.closeHoldDuringUpgrade(hold)
	}
	stopTallies()
	stopPayments()
	cluster.Stop(syscall.SIGTERM, r.proxy)
	r.proxy.SetBinary(r.binary)
	return errors.Join(err, r.proxy.Start(), r.probeOldForms(r.cluster))
}

func (r *run) upgradeNodes() error {
	members := r.shuffleMembers()
	// Half of the nodes are upgraded and rolled back first.
	half := members[:len(members)/2]
	if err := cmp.Or(r.restartWith(r.binary, half), r.restartWith(r.releasedBinary, half), r.restartWith(r.binary, members)); err != nil {
		return err
	}
	start := r.getTime()
	defer func() {
		log.Printf("%d replicas: version 6 was in use %v after the last restart", r.record.ReplicaCount, (r.getTime() - start).Round(100*time.Millisecond))
	}()
	if r.killsDuringRaise {
		if err := r.killNodesInTurn(); err != nil {
			return err
		}
	}
	return cluster.WaitUntil(r.ctx, recoveryTimeout, func() error {
		for _, node := range r.cluster.ListMembers() {
			if status, err := node.GetClusterStatus(r.ctx); err != nil || status.ProtocolVersion < 6 {
				return errors.Join(err, fmt.Errorf("%s reports protocol version %d", node.Name, status.ProtocolVersion))
			}
		}
		return nil
	})
}

// killNodesInTurn kills a node as soon as one has protocol version 6, when the shards' leaders raise theirs.
// It does so again whenever the last one is back, until each node has been killed.
func (r *run) killNodesInTurn() error {
	members := r.shuffleMembers()
	for deadline := r.getTime() + recoveryTimeout; r.getTime() < deadline && r.ctx.Err() == nil; r.sleep(time.Millisecond) {
		status, err := pickRandom(members).GetClusterStatus(r.ctx)
		if err == nil && status.ProtocolVersion == 6 {
			break
		}
	}
	for _, node := range members {
		cluster.Stop(syscall.SIGKILL, node.Process)
		if err := errors.Join(node.Start(), node.WaitUntilHealthy(r.ctx, "/startupz")); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) restartWith(binary string, nodes []*cluster.Node) error {
	for _, node := range nodes {
		r.sleep(300 * time.Millisecond)
		cluster.Stop(syscall.SIGTERM, node.Process)
		node.SetBinary(binary)
		if err := errors.Join(node.Start(), node.WaitUntilHealthy(r.ctx, "/startupz")); err != nil {
			return err
		}
	}
	return nil
}

// sendDuringUpgrade uses this commit's Go client or the released one. The call must not fail, and is resent if it does.
func (r *run) sendDuringUpgrade(request record.Request) {
	t := pickRandom([]target{r.targets.goClient, r.targets.proxy[0]})
	call := r.sendUnrecorded(t, request, 5*time.Second)
	call.IsDuringUpgrade = true
	r.addCall(call)
	for deadline := r.getTime() + recoveryTimeout; request.Method != record.Get && call.Code != "" && r.getTime() < deadline && r.ctx.Err() == nil; {
		r.sleep(100 * time.Millisecond)
		call.Response = r.send(t, request, 5*time.Second)
	}
}

// resolveAroundWrite sends write, and sometimes a Resolve before or after it.
func (r *run) resolveAroundWrite(write record.Request) {
	if rand.N(10) == 0 {
		r.sendDuringUpgrade(write.BuildResolve())
	}
	r.sendDuringUpgrade(write)
	if rand.N(4) == 0 {
		r.sendDuringUpgrade(write.BuildResolve())
	}
}

func (r *run) writeAndReadDuringUpgrade() {
	write := newTally(pickSkewed(tallyKeys))
	r.resolveAroundWrite(write)
	r.sendDuringUpgrade(record.Request{Method: record.Get, Key: write.Key})
}

func (r *run) payDuringUpgrade() {
	hold := newHold()
	r.resolveAroundWrite(hold)
	r.resolveAroundWrite(newTransfer())
	r.sleep(rand.N(200 * time.Millisecond))
	r.closeHoldDuringUpgrade(hold)
	r.sendDuringUpgrade(record.Request{Method: record.Get, Key: hold.Key})
	r.sendDuringUpgrade(record.Request{Method: record.Get, Key: hold.To})
}

func (r *run) closeHoldDuringUpgrade(hold record.Request) {
	r.sendDuringUpgrade(copyIdentity(pickRandom([]record.Method{record.Capture, record.Void}), hold))
}
