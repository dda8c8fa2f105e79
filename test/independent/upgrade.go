package main

import (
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
	"bunting.example/wqkv/client"
)

// upgradeCluster follows docs/upgrading.md under load. All later phases therefore run on data of the first release.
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
	for _, node := range r.shuffleMembers() {
		r.sleep(300 * time.Millisecond)
		cluster.Stop(syscall.SIGTERM, node.Process)
		node.SetBinary(r.binary)
		if err := errors.Join(node.Start(), node.WaitUntilHealthy(r.ctx, "/startupz")); err != nil {
			return err
		}
	}
	start := r.getTime()
	defer func() {
		log.Printf("%d replicas: version 2 was usable %v after the last restart", r.record.ReplicaCount, (r.getTime() - start).Round(100*time.Millisecond))
	}()
	return cluster.WaitUntil(r.ctx, recoveryTimeout, func() error {
		for _, node := range r.cluster.ListMembers() {
			if status, err := node.GetClusterStatus(r.ctx); err != nil || status.ProtocolVersion < 2 {
				return errors.Join(err, fmt.Errorf("%s reports protocol version %d", node.Name, status.ProtocolVersion))
			}
		}
		// These two have run since before the raise, and must learn of it by themselves.
		for _, t := range []target{r.targets.goClient, r.targets.proxy[0]} {
			request := addIdentity(record.Request{Method: record.Resolve, Key: "unchecked"})
			if call := r.sendUnrecorded(t, request, 5*time.Second); call.Code != "" {
				return fmt.Errorf("a feature of version 2 fails: %v", call)
			}
		}
		return nil
	})
}

// writeAndReadDuringUpgrade uses only features of protocol version 1.
func (r *run) writeAndReadDuringUpgrade(ctx context.Context) {
	write := newTally(pickSkewed(tallyKeys))
	write.RequestID, write.IdempotencyKey = client.NewRequestID().String(), ""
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
