package main

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

const (
	progressTimeout = 30 * time.Second
	refusalTimeout  = 3 * time.Second
)

func (r *run) findProbeKeys() error {
	r.probeKeys = map[uint32]string{}
	for index := 0; len(r.probeKeys) < min(r.shardCount, maxProbedShardCount); index++ {
		key := fmt.Sprint(record.TallyPrefix, "probe/", index)
		var table api.ShardStatus
		if err := cluster.WaitUntil(r.ctx, recoveryTimeout, func() error {
			return r.cluster.ListMembers()[0].CallAdmin(r.ctx, "ShowShard", &api.ShowShardRequest{Target: &api.ShowShardRequest_Key{Key: key}}, &table)
		}); err != nil {
			return err
		}
		r.probeKeys[table.Shard] = key
	}
	return nil
}

func (r *run) listOtherMembers(nodes []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(r.cluster.ListMembers(), func(node *cluster.Node) bool { return slices.Contains(nodes, node) })
}

// probeProgress writes and reads every shard through the Go client, the proxy and the nodes that have not failed.
func (r *run) probeProgress(failedNodes []*cluster.Node) {
	liveNodes := r.listOtherMembers(failedNodes)
	var group sync.WaitGroup
	for shard, key := range r.probeKeys {
		for _, t := range []target{r.targets.goClient, pickRandom(r.targets.proxy), pickRandom(r.getNodeTargets(pickRandom(liveNodes)))} {
			group.Go(func() {
				probe := record.ProgressProbe{Phase: r.phaseName, Interface: t.name + " " + t.address, Shard: shard, FailedNodes: cluster.ListNames(failedNodes)}
				deadline := r.getTime() + progressTimeout
				probe.IsCompleted = r.completeProbe(t, key, func() bool {
					probe.Tables = r.fetchNewestTables(shard, liveNodes)
					return probe.IsExempt() || r.getTime() > deadline || r.ctx.Err() != nil
				})
				r.updateRecord(func(rec *record.Record) { rec.ProgressProbes = append(rec.ProgressProbes, probe) })
			})
		}
	}
	group.Wait()
}

func (r *run) completeProbe(t target, key string, shouldStop func() bool) bool {
	write := newTally(key)
	for _, request := range []record.Request{write, {Method: record.Get, Key: key}} {
		for {
			response := r.send(t, request, refusalTimeout)
			if response.Code == "" {
				break
			}
			if shouldStop() {
				r.clients.Go(func() { r.settleWrite(write, response) })
				return false
			}
			r.sleep(100 * time.Millisecond)
		}
	}
	return true
}

func (r *run) fetchNewestTables(shard uint32, nodes []*cluster.Node) (tables []record.VoteTable) {
	newest := &api.ShardStatus{}
	for _, node := range nodes {
		var table api.ShardStatus
		request := &api.ShowShardRequest{Target: &api.ShowShardRequest_Shard{Shard: shard}, Local: true}
		if node.CallAdmin(r.ctx, "ShowShard", request, &table) == nil && table.Epoch >= newest.Epoch {
			newest = &table
		}
	}
	addTable := func(members []*api.Member, writeThreshold uint32) {
		table := record.VoteTable{Votes: map[string]uint32{}, WriteThreshold: writeThreshold}
		for _, member := range members {
			table.Votes[member.Node] = member.Votes
		}
		tables = append(tables, table)
	}
	addTable(newest.Members, newest.WriteThreshold)
	if len(newest.PreviousMembers) > 0 {
		addTable(newest.PreviousMembers, newest.PreviousWriteThreshold)
	}
	return tables
}

// probeRefusals sends a new write and a read for every shard to each target, none of which can reach a write quorum.
func (r *run) probeRefusals(targets []target) {
	var group sync.WaitGroup
	for _, key := range r.probeKeys {
		for _, t := range targets {
			for _, request := range []record.Request{newTally(key), {Method: record.Get, Key: key}} {
				group.Go(func() {
					call := r.sendUnrecorded(t, request, refusalTimeout)
					call.HasNoQuorum = true
					r.addCall(call)
					if request.Method != record.Get {
						r.clients.Go(func() { r.settleWrite(request, call.Response) })
					}
				})
			}
		}
	}
	group.Wait()
}

// listUnaryTargets omits the stream, which a node that is not ready ends.
func (r *run) listUnaryTargets(nodes []*cluster.Node) (targets []target) {
	for _, node := range nodes {
		targets = append(targets, r.getNodeTargets(node)[:2]...)
	}
	return targets
}

// sumTakeovers returns the members' takeovers since their starts.
func (r *run) sumTakeovers() (count int, err error) {
	for _, node := range r.cluster.ListMembers() {
		var status api.NodeStatus
		if err := node.CallAdmin(r.ctx, "GetNodeStatus", &api.GetNodeStatusRequest{}, &status); err != nil {
			return 0, err
		}
		count += int(status.Counters["takeovers"])
	}
	return count, nil
}
