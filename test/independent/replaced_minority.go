package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// replaceMinorityUnderLoad uses a side cluster without a spare node, which would take the replicas of the slow one.
func (r *run) replaceMinorityUnderLoad(ctx context.Context) error {
	return r.runSideCluster(ctx, "replaced-minority", r.record.ReplicaCount, nil, func(side *run) error {
		if err := side.findProbeKeys(); err != nil {
			return err
		}
		stopWriters := side.startClients(16, 30*time.Millisecond, side.writeTally)
		stopReaders := side.startClients(16, 30*time.Millisecond, func() {
			side.sendAnywhere(record.Request{Method: record.Get, Key: pickSkewed(tallyKeys)})
		})
		err := errors.Join(side.resumeReplacedMinority(), side.cluster.Heal(ctx, recoveryTimeout))
		if err != nil {
			side.stopLoad()
		}
		stopWriters()
		stopReaders()
		side.clients.Wait()
		err = errors.Join(err, side.readKeys(tallyKeys))
		r.record.ReplacedMinorityCalls = side.record.Calls
		return err
	})
}

// resumeReplacedMinority replaces a paused minority by copies, while a slow node has no votes and so R is lowest.
// After further writes the originals resume, and reach only each other.
func (r *run) resumeReplacedMinority() error {
	members := r.shuffleMembers()
	originals, others := members[:r.getMinority()], members[r.getMinority():]
	if err := r.slowUntilVotesMove(others[0], others[1:]); err != nil {
		return err
	}
	if err := cluster.SetFault(r.ctx, originals, &api.SetFaultRequest{DropTo: cluster.ListNames(others)}); err != nil {
		return err
	}
	cluster.PauseNodes(originals)
	defer cluster.KillNodes(originals)
	r.sleep(100 * time.Millisecond) // Threads finish their system calls before they stop.
	var copies []*cluster.Node
	for _, original := range originals {
		node, err := r.cluster.StartCopy(original)
		if err != nil {
			return err
		}
		if err := node.WaitUntilHealthy(r.ctx, "/healthz"); err != nil {
			return err
		}
		original.AllowExit() // It exits if it finds its replacement.
		r.addNodeTargets(node)
		copies = append(copies, node)
	}
	r.cluster.SetMembers(slices.Concat(others, copies))
	if err := errors.Join(r.admitNodes(copies), r.cluster.Heal(r.ctx, recoveryTimeout)); err != nil {
		return err
	}
	r.probeProgress(nil)

	cluster.PauseNodes(r.cluster.ListMembers())
	r.sleep(100 * time.Millisecond)
	err := cluster.StartNodes(originals)
	r.sleep(time.Second)
	var readers sync.WaitGroup
	for _, key := range r.probeKeys {
		for _, t := range r.listUnaryTargets(originals) {
			readers.Go(func() {
				call := r.sendUnrecorded(t, record.Request{Method: record.Get, Key: key}, refusalTimeout)
				call.IsToReplacedMinority = true
				r.addCall(call)
			})
		}
	}
	readers.Wait()
	// The originals also run beside their replacements for a while.
	err = errors.Join(err, cluster.StartNodes(r.cluster.ListMembers()))
	r.sleep(2 * time.Second)
	return err
}

// slowUntilVotesMove delays the network of slow until observers see it as a member without a vote in half of the probed shards.
func (r *run) slowUntilVotesMove(slow *cluster.Node, observers []*cluster.Node) error {
	fault := &api.SetFaultRequest{NetworkDelay: durationpb.New(800 * time.Millisecond)}
	if err := cluster.SetFault(r.ctx, []*cluster.Node{slow}, fault); err != nil {
		return err
	}
	return cluster.WaitUntil(r.ctx, recoveryTimeout, func() error {
		shardCount := 0
		for shard := range r.probeKeys {
			votes, isMember := r.fetchNewestTables(shard, observers)[0].Votes[slow.Name]
			if isMember && votes == 0 {
				shardCount++
			}
		}
		if shardCount < len(r.probeKeys)/2 {
			return fmt.Errorf("slow node %s has no vote in only %d shards", slow.Name, shardCount)
		}
		return nil
	})
}
