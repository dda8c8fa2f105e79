package main

import (
	"errors"
	"slices"
	"syscall"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// avoidanceSeconds is the time in which writes must avoid a slow link.
const avoidanceSeconds = 3

// splitNodes returns the nodes whose name or zone is one of names, and the others.
func (r *run) splitNodes(names ...string) (selected, others []string) {
	for _, node := range r.clusterMap.Nodes {
		if slices.Contains(names, node.Name) || slices.Contains(names, node.Zone) {
			selected = append(selected, node.Name)
		} else {
			others = append(others, node.Name)
		}
	}
	return selected, others
}

// separateNodes adds roundTrip between the named nodes or zones and all other nodes, half in each direction.
func (r *run) separateNodes(roundTrip time.Duration, names ...string) fault {
	selected, others := r.splitNodes(names...)
	return joinFaults(delayLinks(roundTrip/2, selected, others), delayLinks(roundTrip/2, others, selected))
}

func measureOneWayDelay(r *run) error {
	senders, _ := r.splitNodes("z1")
	receivers, _ := r.splitNodes("z2")
	return r.measureAvoidance(delayLinks(200*time.Millisecond, senders, receivers))
}

// measureAvoidance checks that operations leave the links that addFault delays.
func (r *run) measureAvoidance(addFault fault) error {
	t, err := r.runTail(r.selectSeconds(10, 30), injectFault(addFault))
	if err != nil {
		return err
	}
	steady := printInterval("steady", t.wallet, t.onsetSecond+1+avoidanceSeconds, t.lastSecond)
	checkRatio("write p99 after 3 s", steady.Write.P99Ms, 2, t.healthy.Write.P99Ms)
	checkRatio("read p99 after 3 s", steady.Read.P99Ms, 2, t.healthy.Read.P99Ms)
	return nil
}

// measureSlowClientPath delays what one node sends to clients. The exemption of its peers also removes its half of their distance.
func measureSlowClientPath(r *run) error {
	const roundTrip = 30 * time.Millisecond
	distances := joinFaults(r.separateNodes(roundTrip, "z1"), r.separateNodes(roundTrip, "z2"))
	if err := r.setFault(distances); err != nil {
		return err
	}
	_, peers := r.splitNodes(victim)
	exemptPeers := modifyFault(func(request *wqkvv1.SetFaultRequest) { request.ExemptPeers = peers }, victim)
	return r.measureAvoidance(joinFaults(distances, delayOutbound(grayDelay, victim), exemptPeers))
}

// measureDistantZone sets the delay as soon as the cluster serves, so no node has long known a better latency.
func measureDistantZone(r *run) error {
	const roundTrip = 25 * time.Millisecond
	onset, seconds := time.Now(), r.selectSeconds(10, 30)
	if err := r.setFault(r.separateNodes(roundTrip, "z3")); err != nil {
		return err
	}
	r.chooseOrigin(1)
	wallet := r.startWalletAt(r.getTailRate(), seconds)
	if err := r.finishRun(wallet); err != nil {
		return err
	}
	distant, _ := r.splitNodes("z3")
	checkNoFailure(wallet)
	checkAtMost("the zone has no leader after, s", r.findFirstSecond(onset.Sub(r.origin).Seconds(), float64(seconds), func(s clusterState) bool {
		return len(s.shards) == len(r.clusterMap.Shards) && s.countLeaders(distant...) == 0
	}), avoidanceSeconds)
	checkAtMost("write p99, ms", printInterval("all", wallet, 0, seconds).Write.P99Ms, float64(roundTrip.Milliseconds()))
	return nil
}

func measureSlowPair(r *run) error {
	pair := []string{victim, "n4"}
	// The full length exceeds the probation, after which a node that seems healthy regains its votes.
	t, err := r.runTail(r.selectSeconds(11, 45), injectFault(r.separateNodes(grayDelay, pair...)))
	if err != nil {
		return err
	}
	t.checkSteadyTail()
	healthySeconds := 0
	for second := t.onsetSecond + 1 + reactionSeconds; second <= t.lastSecond; second++ {
		if state := r.observer.findState(r.getTime(float64(second))); !state.isNamed(pair[0]) || !state.isNamed(pair[1]) {
			healthySeconds++
		}
	}
	checkAtMost("seconds in which either is judged healthy", float64(healthySeconds), 0)
	printFigure("their votes at the end", float64(r.observer.findState(r.getTime(float64(t.lastSecond))).sumVotes(pair...)))
	return nil
}

func measureSlowThenKill(r *run) error {
	killDelay := r.selectSeconds(6, 15)
	t, err := r.runTail(killDelay+r.selectSeconds(6, 15), func(r *run, _ float64) error {
		err := r.setFault(delayOutbound(grayDelay, victim))
		time.Sleep(time.Duration(killDelay) * time.Second)
		_, others := r.splitNodes(victim)
		for _, node := range others[:(r.settings.ReplicaCount-1)/2] {
			err = errors.Join(err, r.cluster.SignalNode(node, syscall.SIGKILL))
		}
		return err
	})
	if err == nil {
		// With the slow node in a quorum, this takes several of its round trips.
		printFigure("write p99 after the kills, ms", printInterval("killed", t.wallet, t.onsetSecond+killDelay+1, t.lastSecond).Write.P99Ms)
	}
	return err
}
