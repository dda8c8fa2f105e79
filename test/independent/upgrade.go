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
	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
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
	settings := &api.SetSettingsRequest{Values: map[string]string{"api_version": "5"}}
	return errors.Join(err, r.proxy.Start(), r.cluster.ListMembers()[0].CallAdmin(r.ctx, "SetSettings", settings, &api.SettingList{}))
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
		log.Printf("%d replicas: version 5 was in use %v after the last restart", r.record.ReplicaCount, (r.getTime() - start).Round(100*time.Millisecond))
	}()
	return cluster.WaitUntil(r.ctx, recoveryTimeout, func() error {
		for _, node := range r.cluster.ListMembers() {
			if status, err := node.GetClusterStatus(r.ctx); err != nil || status.ProtocolVersion < 5 {
				return errors.Join(err, fmt.Errorf("%s reports protocol version %d", node.Name, status.ProtocolVersion))
			}
		}
		return nil
	})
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
	releasedProxy := r.targets.proxy[0]
	releasedProxy.Driver = driver.NewGRPC(r.targets.proxyConnection).UseOldAPI()
	call := r.sendUnrecorded(pickRandom([]target{r.targets.goClient, releasedProxy}), request, 5*time.Second)
	call.IsDuringUpgrade = true
	r.addCall(call)
	for deadline := r.getTime() + recoveryTimeout; request.Method != record.Get && call.Code != "" && r.getTime() < deadline && r.ctx.Err() == nil; {
		r.sleep(100 * time.Millisecond)
		call.Response = r.send(r.targets.goClient, request, 5*time.Second)
	}
}

func (r *run) writeAndReadDuringUpgrade() {
	write := newTally(pickSkewed(tallyKeys))
	r.sendDuringUpgrade(write)
	r.sendDuringUpgrade(record.Request{Method: record.Get, Key: write.Key})
}

func (r *run) payDuringUpgrade() {
	hold := newHold()
	r.sendDuringUpgrade(hold)
	r.sendDuringUpgrade(newTransfer())
	r.sleep(rand.N(200 * time.Millisecond))
	r.closeHoldDuringUpgrade(hold)
	r.sendDuringUpgrade(record.Request{Method: record.Get, Key: hold.Key})
	r.sendDuringUpgrade(record.Request{Method: record.Get, Key: hold.To})
}

func (r *run) closeHoldDuringUpgrade(hold record.Request) {
	r.sendDuringUpgrade(copyIdentity(pickRandom([]record.Method{record.Capture, record.Void}), hold))
}
