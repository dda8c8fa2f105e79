package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

// upgradeCluster follows docs/upgrading.md under load. All later phases therefore run on data of the released commit.
func (r *run) upgradeCluster() error {
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(r.ctx)
	defer stopClients()
	for range 16 {
		clients.Go(func() {
			for ctx.Err() == nil {
				r.writeAndReadDuringUpgrade(ctx)
				r.sleep(rand.N(30 * time.Millisecond))
			}
		})
	}
	members := r.shuffleMembers()
	// Half of the nodes are upgraded and rolled back first.
	half := members[:len(members)/2]
	if err := cmp.Or(r.restartWith(r.binary, half), r.restartWith(r.releasedBinary, half), r.restartWith(r.binary, members)); err != nil {
		return err
	}
	start := r.getTime()
	defer func() {
		log.Printf("%d replicas: version 3 was in use %v after the last restart", r.record.ReplicaCount, (r.getTime() - start).Round(100*time.Millisecond))
	}()
	return cluster.WaitUntil(r.ctx, recoveryTimeout, func() error {
		for _, node := range r.cluster.ListMembers() {
			if status, err := node.GetClusterStatus(r.ctx); err != nil || status.ProtocolVersion < 3 {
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

func (r *run) writeAndReadDuringUpgrade(ctx context.Context) {
	write := newTally(pickSkewed(tallyKeys))
	for _, request := range []record.Request{write, {Method: record.Get, Key: write.Key}} {
		call := r.sendUnrecorded(r.targets.goClient, request, 5*time.Second)
		call.IsDuringUpgrade = true
		r.addCall(call)
		for request.Method != record.Get && call.Code != "" && ctx.Err() == nil {
			r.sleep(100 * time.Millisecond)
			call.Response = r.send(r.targets.goClient, request, 5*time.Second)
		}
	}
}
