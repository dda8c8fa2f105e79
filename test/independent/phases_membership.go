package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

const membershipTimeout = 3 * time.Minute

// startForeignCluster gives five nodes' addresses to the nodes of an empty cluster with the same cluster name and node names.
// An answer from it would contradict the history, and a write would leave a key there.
func (r *run) startForeignCluster() error {
	foreignNodes := r.foreignCluster.ListMembers()
	cluster.KillNodes(slices.DeleteFunc(r.cluster.ListMembers(), func(node *cluster.Node) bool {
		return !slices.Contains(r.foreignCluster.ListEndpoints(), node.Address)
	}))
	defer cluster.KillNodes(foreignNodes)
	if err := r.foreignCluster.Heal(r.ctx, recoveryTimeout); err != nil {
		return err
	}
	r.sleep(4 * time.Second)
	return cluster.WaitUntil(r.ctx, recoveryTimeout, func() error {
		status, err := r.foreignCluster.GetStatus(r.ctx)
		if err != nil {
			return err
		}
		if status.KeyCountIsPartial {
			return fmt.Errorf("foreign shards %v are not serving", status.ShardsNotServing)
		}
		r.record.ForeignKeyCount = append(r.record.ForeignKeyCount, status.KeyCount)
		return nil
	})
}

// changeMembership runs a `wqkv node` command, and pauses pausedNodes at random during its first seconds.
func (r *run) changeMembership(pausedNodes []*cluster.Node, arguments ...string) error {
	ctx, cancel := context.WithTimeout(r.ctx, membershipTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := r.cluster.RunCommand(ctx, append([]string{"node"}, arguments...)...)
		result <- err
	}()
	end := r.getTime() + 4*time.Second
	r.pauseRandomNodes(pausedNodes, func() bool { return len(result) > 0 || r.getTime() > end })
	err := <-result
	if err == nil {
		r.addCount(record.CountMembershipChanges, 1)
	}
	return err
}

func (r *run) startEmptyNode() (*cluster.Node, error) {
	node, err := r.cluster.StartEmptyNode()
	r.addNodeTargets(node)
	return node, errors.Join(err, node.WaitUntilHealthy(r.ctx, "/healthz"))
}

func (r *run) addNode() error {
	node, err := r.startEmptyNode()
	if err != nil {
		return err
	}
	members := append(r.cluster.ListMembers(), node)
	defer r.cluster.SetMembers(members)
	return r.changeMembership(members, "add", node.Address)
}

func (r *run) replaceDeadNode() error {
	node, err := r.startEmptyNode()
	if err != nil {
		return err
	}
	dead := r.shuffleMembers()[:1]
	cluster.KillNodes(dead)
	members := append(r.listOtherMembers(dead), node)
	defer r.cluster.SetMembers(members)
	return r.changeMembership(members, "replace", dead[0].Name, node.Address)
}

func (r *run) removeNode() error {
	members := r.shuffleMembers()
	err := r.changeMembership(members, "remove", members[0].Name)
	if err == nil {
		cluster.KillNodes(members[:1])
		r.cluster.SetMembers(members[1:])
	}
	return err
}
