package main

import (
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// faultSet contains the faults of every node, by name.
type faultSet map[string]*wqkvv1.SetFaultRequest

// fault adds to a faultSet.
type fault func(faultSet)

func joinFaults(faults ...fault) fault {
	return func(set faultSet) {
		for _, addFault := range faults {
			addFault(set)
		}
	}
}

func delayOutbound(delay time.Duration, nodes ...string) fault {
	return func(set faultSet) {
		for _, node := range nodes {
			set[node].NetworkDelay = durationpb.New(delay)
		}
	}
}

func delayDisk(delay time.Duration, nodes ...string) fault {
	return func(set faultSet) {
		for _, node := range nodes {
			set[node].DiskDelay = durationpb.New(delay)
		}
	}
}

// modifyFault applies modify to the request of each of nodes.
func modifyFault(modify func(*wqkvv1.SetFaultRequest), nodes ...string) fault {
	return func(set faultSet) {
		for _, node := range nodes {
			modify(set[node])
		}
	}
}

// delayLinks delays what each of senders sends to each of receivers.
func delayLinks(delay time.Duration, senders, receivers []string) fault {
	return modifyFault(func(request *wqkvv1.SetFaultRequest) {
		for _, receiver := range receivers {
			request.LinkDelays[receiver] = durationpb.New(delay)
		}
	}, senders...)
}

func delayInbound(delay time.Duration, node string) fault {
	return func(set faultSet) {
		for name, request := range set {
			if name != node {
				request.LinkDelays[node] = durationpb.New(delay)
			}
		}
	}
}

// delayLink adds roundTrip between two nodes, half in each direction.
func delayLink(roundTrip time.Duration, first, second string) fault {
	return func(set faultSet) {
		set[first].LinkDelays[second], set[second].LinkDelays[first] = durationpb.New(roundTrip/2), durationpb.New(roundTrip/2)
	}
}

func (r *run) buildFaultSet(addFault fault) faultSet {
	set := faultSet{}
	for node := range r.admins {
		set[node] = &wqkvv1.SetFaultRequest{LinkDelays: map[string]*durationpb.Duration{}}
	}
	addFault(set)
	return set
}

// setFault replaces the faults of all nodes.
func (r *run) setFault(addFault fault) error {
	var group errgroup.Group
	for node, request := range r.buildFaultSet(addFault) {
		group.Go(func() error {
			_, err := r.admins[node].SetFault(r.ctx, connect.NewRequest(request))
			return err
		})
	}
	return group.Wait()
}

func (r *run) scheduleFault(second float64, addFault fault) {
	r.scheduleAction(second, func() error { return r.setFault(addFault) })
}
