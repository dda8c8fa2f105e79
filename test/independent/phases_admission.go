package main

import (
	"errors"
	"slices"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// startWithoutAdmission starts the empty nodes without rejoin-cluster-id, and records how observer reports them.
func (r *run) startWithoutAdmission(nodes []*cluster.Node, observer *cluster.Node) (err error) {
	for _, node := range nodes {
		node.SetRejoinClusterID("")
		err = errors.Join(err, node.Start(), node.WaitUntilHealthy(r.ctx, "/healthz"))
		node.SetRejoinClusterID(r.cluster.ID)
	}
	r.sleep(3 * time.Second) // Every running peer dials them in this time.
	var status *api.ClusterStatus
	err = errors.Join(err, cluster.WaitUntil(r.ctx, recoveryTimeout, func() (err error) {
		status, err = observer.GetClusterStatus(r.ctx)
		return err
	}))
	for _, node := range nodes {
		probe := record.AdmissionProbe{Node: node.Name, IsStarted: node.CheckHealth("/startupz") == nil}
		probe.IsReportedAsWaiting = slices.ContainsFunc(status.Nodes, func(reported *api.NodeSummary) bool {
			return reported.Name == node.Name && reported.AwaitsAdmission
		})
		r.record.Admissions = append(r.record.Admissions, probe)
	}
	return err
}

func (r *run) admitNodes(nodes []*cluster.Node) error {
	arguments := []string{"node", "add"}
	for _, node := range nodes {
		arguments = append(arguments, node.Address)
	}
	_, err := r.cluster.RunCommand(r.ctx, arguments...)
	return err
}

// startMajorityWithoutVolumes must leave no trace: the cluster recovers by itself once the volumes are back.
func (r *run) startMajorityWithoutVolumes() (err error) {
	members := r.shuffleMembers()
	majority := members[r.getMinority():]
	cluster.KillNodes(majority)
	for _, node := range majority {
		mount, unmountErr := node.UnmountDisk()
		if unmountErr != nil {
			return unmountErr
		}
		defer func() { err = errors.Join(err, mount()) }()
	}
	defer cluster.KillNodes(majority)
	return r.startWithoutAdmission(majority, members[0])
}
