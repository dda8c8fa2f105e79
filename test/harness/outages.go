package harness

// An outage is a long fault of several nodes that leaves a write quorum healthy. Its round requires progress before it heals.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// The outages.
const (
	// RestartBesideStall restarts two nodes long after another's disk has stalled.
	RestartBesideStall FaultKind = "restart-beside-stall"
	// CutBesideStall stalls a disk, and drops the frames from another node to two more.
	CutBesideStall FaultKind = "cut-beside-stall"
	// StaleHub lets nodes miss writes, and then drops the frames between all others.
	StaleHub FaultKind = "stale-hub"
	// DeathsInTurn kills nodes one by one, each after the previous one's rebuild.
	DeathsInTurn FaultKind = "deaths-in-turn"
)

const (
	longStallDuration = 10 * time.Second
	// stepDownDuration is enough for every leader without a quorum to step down.
	stepDownDuration = 3 * time.Second
)

func (r *faultRound) injectOutage(ctx context.Context, kind FaultKind, victim devcluster.Node) error {
	others := r.ListOtherNodes(victim)
	r.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	switch kind {
	case StaleHub:
		return r.connectOnlyStaleHubs(ctx, append(others, victim))
	case DeathsInTurn:
		return r.killInTurn(ctx, append(others, victim))
	}
	r.settings[victim.ID].DiskDelay = durationpb.New(time.Hour)
	if err := r.applySettingsFor(ctx, longStallDuration); err != nil {
		return err
	}
	if kind == RestartBesideStall {
		return errors.Join(r.KillNodes(others[:2]...), r.RestartNodes(ctx, others[:2]...))
	}
	r.dropLink(others[0], others[1])
	r.dropLink(others[0], others[2])
	return nil
}

func (r *faultRound) applySettingsFor(ctx context.Context, duration time.Duration) error {
	err := r.applySettings(ctx)
	timeutil.Sleep(ctx, duration)
	return err
}

// keepOnlyLinks replaces the round's dropped links by all that isKept refuses.
func (r *faultRound) keepOnlyLinks(isKept func(from, to string) bool) {
	for _, from := range r.Nodes {
		r.settings[from.ID].DropTo = slices.DeleteFunc(ListNames(r.ListOtherNodes(from)), func(to string) bool { return isKept(from.ID, to) })
	}
}

// connectOnlyStaleHubs makes so many of nodes hubs that every shard has one as a member.
func (r *faultRound) connectOnlyStaleHubs(ctx context.Context, nodes []devcluster.Node) error {
	clusterMap, err := r.FetchMap(ctx)
	if err != nil {
		return err
	}
	hubs := ListNames(nodes[clusterMap.ReplicaCount-1:])
	r.keepOnlyLinks(func(from, to string) bool { return !slices.Contains(hubs, from) && !slices.Contains(hubs, to) })
	err = r.applySettingsFor(ctx, stepDownDuration)
	r.keepOnlyLinks(func(_, _ string) bool { return false })
	err = errors.Join(err, r.applySettingsFor(ctx, stepDownDuration))
	r.keepOnlyLinks(func(from, to string) bool { return slices.Contains(hubs, from) || slices.Contains(hubs, to) })
	return err
}

// killInTurn kills nodes until too few are left for a rebuild, or the rebuild would wait for minutes.
func (r *faultRound) killInTurn(ctx context.Context, nodes []devcluster.Node) error {
	clusterMap, err := r.FetchMap(ctx)
	for count := 1; err == nil; count++ {
		r.killed, r.victims = nodes[:count:count], nodes[:count:count]
		// The rebuild delay is 30 times longer once over a quarter of the nodes are down.
		isLast := len(nodes)-count < clusterMap.ReplicaCount || 4*count > len(nodes) && clusterMap.RebuildDelay > time.Second
		if err = r.KillNodes(nodes[count-1]); err != nil || isLast {
			break
		}
		timeutil.Sleep(ctx, clusterMap.RebuildDelay)
		err = WaitUntil(ctx, func(ctx context.Context) error { return r.checkRebuilt(ctx, len(clusterMap.Shards)) })
	}
	return err
}

// checkRebuilt requires shardCount shards whose leaders have finished tables without the killed nodes.
func (r *faultRound) checkRebuilt(ctx context.Context, shardCount int) error {
	isKilled := func(member *wqkvv1.Member) bool { return slices.Contains(ListNames(r.killed), member.Node) }
	rebuilt := map[uint32]bool{}
	for name, replicas := range r.listReplicas(ctx, r.ListOtherNodes(r.killed...)) {
		for _, replica := range replicas {
			if replica.Leader == name && len(replica.PreviousMembers) == 0 && !slices.ContainsFunc(replica.Members, isKilled) {
				rebuilt[replica.Shard] = true
			}
		}
	}
	if len(rebuilt) < shardCount {
		return fmt.Errorf("%d shards were rebuilt without %v, expected %d", len(rebuilt), ListNames(r.killed), shardCount)
	}
	return nil
}
