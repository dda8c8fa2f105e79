package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

const (
	maxProbedShardCount = 12
	recoveryTimeout     = 90 * time.Second
)

// run is one cluster with its clients and their record.
type run struct {
	options
	ctx    context.Context // Ends when the clients must give up.
	origin time.Time
	random *rand.Rand // Only for the goroutine that runs the phases.

	cluster, foreignCluster *cluster.Cluster
	proxy                   *cluster.Process
	targets                 targets
	probeKeys               map[uint32]string // One tally key for each probed shard.
	phaseName               string
	backup                  record.Snapshot  // Has no values until it is restored.
	backedUpHolds           []record.Request // Open during the whole backup.
	clients                 sync.WaitGroup
	stopLoad                context.CancelFunc

	mutex  sync.Mutex
	record *record.Record
}

func (r *run) getTime() time.Duration { return time.Since(r.origin) }

func (r *run) updateRecord(update func(*record.Record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.record)
}

func (r *run) addCount(name string, count int) {
	r.updateRecord(func(rec *record.Record) { rec.Counts[name] += count })
}

// recordFailure records err, if it is not nil, and reports whether it did.
func (r *run) recordFailure(step string, err error) bool {
	if err != nil {
		log.Printf("%d replicas: %s: %v", r.record.ReplicaCount, step, err)
		r.updateRecord(func(rec *record.Record) { rec.Failures = append(rec.Failures, fmt.Sprintf("%s: %v", step, err)) })
	}
	return err != nil
}

func (r *run) getPath(name string) string {
	return filepath.Join(r.outputDirectory, fmt.Sprintf("replicas-%d", r.record.ReplicaCount), name)
}

func (r *run) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-r.ctx.Done():
	}
}

// executeRun fills and saves rec. After a failed step it skips the remaining phases, and what was recorded is still judged.
func executeRun(ctx context.Context, o options, rec *record.Record) {
	clientContext, stopClients := context.WithCancel(ctx)
	r := &run{options: o, ctx: clientContext, origin: time.Now(), record: rec, random: rand.New(rand.NewPCG(o.seed, uint64(rec.ReplicaCount)))}
	rec.Origin = r.origin
	if !r.recordFailure("set-up", r.setUp()) {
		r.startLoad()
		r.runPhases()
		r.stopLoad()
		giveUp := time.AfterFunc(recoveryTimeout, stopClients)
		r.clients.Wait()
		r.recordFailure("final reads", r.readFinalState())
		giveUp.Stop()
		r.recordFailure("old forms", r.probeOldForms(r.cluster))
		r.recordFailure("digests", r.collectDigests())
	}
	for _, c := range []*cluster.Cluster{r.cluster, r.foreignCluster} {
		if c != nil {
			rec.Crashes = append(rec.Crashes, c.Close()...)
		}
	}
	if r.backup.End != 0 {
		r.recordFailure("restore", r.restoreBackup(ctx))
	}
	stopClients()
	for _, p := range []phase{
		{"replaced-minority", func() error { return r.replaceMinorityUnderLoad(ctx) }},
		{"short-retention", func() error { return r.resendAcrossShortRetention(ctx) }},
		{"bench", func() error { return r.benchAcrossRestore(ctx) }},
	} {
		if r.cluster != nil && !r.hasMachines && r.includesPhase(p.name) { // These phases have clusters of their own.
			r.recordFailure(p.name, p.inject())
		}
	}
	r.recordFailure("saving the record", rec.Save(r.getPath("record.jsonl.gz")))
}

// runSideCluster calls use with a run of a new cluster, which has a record of its own and no load.
func (r *run) runSideCluster(ctx context.Context, name string, nodeCount int, initFlags []string, use func(side *run) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	side := &run{options: r.options, ctx: ctx, origin: r.origin, random: r.random, stopLoad: cancel,
		record: &record.Record{ReplicaCount: r.record.ReplicaCount, Counts: map[string]int{}}}
	side.shardCount = 8
	side.cluster, err = cluster.Create(ctx, cluster.Config{Binary: r.binary, Directory: r.getPath(name), Host: r.cluster.Host,
		BasePort: r.basePort + 200, NodeCount: nodeCount, ReplicaCount: r.record.ReplicaCount, ShardCount: side.shardCount, InitFlags: initFlags})
	defer func() { r.record.Crashes = append(r.record.Crashes, side.cluster.Close()...) }()
	if err != nil {
		return err
	}
	if side.proxy, err = side.cluster.StartProxy(); err != nil {
		return err
	}
	if err := side.connectTargets(); err != nil {
		return err
	}
	return use(side)
}

func (r *run) setUp() (err error) {
	config := cluster.Config{Binary: r.binary, Host: cluster.PickHost(), BasePort: r.basePort,
		Directory: r.getPath("foreign"), NodeCount: 5, ReplicaCount: 5, ShardCount: r.shardCount}
	if r.foreignCluster, err = cluster.Create(r.ctx, config); err != nil {
		return err
	}
	cluster.KillNodes(r.foreignCluster.ListMembers())

	// With one spare node, replicas can move and shards differ in their members.
	config.Directory, config.NodeCount, config.ReplicaCount = r.getPath("cluster"), cmp.Or(r.nodeCount, r.record.ReplicaCount+1), r.record.ReplicaCount
	config.Binary = cmp.Or(r.releasedBinary, r.binary)
	config.HasMachines = r.hasMachines
	if r.cluster, err = cluster.Create(r.ctx, config); err != nil {
		return err
	}
	if r.proxy, err = r.cluster.StartProxy(); err != nil {
		return err
	}
	r.cluster.Binary = r.binary
	if err := cmp.Or(r.cluster.Heal(r.ctx, recoveryTimeout), r.connectTargets()); err != nil {
		return err
	}
	if err := r.createAccounts(); err != nil {
		return err
	}
	if r.releasedBinary != "" {
		if err := r.upgradeCluster(); err != nil {
			return err
		}
	}
	return r.findProbeKeys()
}

func (r *run) runPhases() {
	for _, p := range r.listPhases() {
		if !r.includesPhase(p.name) {
			continue
		}
		start := r.getTime()
		r.phaseName = p.name
		isFailed := r.recordFailure(p.name, p.inject())
		r.recordFailure("restart of the proxy", r.proxy.Start())
		isFailed = r.recordFailure("recovery after "+p.name, r.cluster.Heal(r.ctx, recoveryTimeout)) || isFailed
		r.waitForFailureMargin()
		r.record.Phases = append(r.record.Phases, record.Phase{Name: p.name, Interval: record.Interval{Start: start, End: r.getTime()}})
		log.Printf("%d replicas: %s took %v", r.record.ReplicaCount, p.name, (r.getTime() - start).Round(100*time.Millisecond))
		if isFailed {
			return
		}
	}
}

// waitForFailureMargin lets votes return, so that the next fault exempts few probes. No promise limits that time.
func (r *run) waitForFailureMargin() {
	for deadline := r.getTime() + 5*time.Second; r.getTime() < deadline && r.ctx.Err() == nil; {
		r.sleep(300 * time.Millisecond)
		if status, err := r.cluster.GetStatus(r.ctx); err == nil && len(status.ShardsBelowMargin) == 0 {
			return
		}
	}
}

// readKeys repeats the read of each key until it is answered.
func (r *run) readKeys(keys []string) error {
	for _, key := range keys {
		for r.send(r.targets.goClient, record.Request{Method: record.Get, Key: key}, 5*time.Second).Code != "" {
			if r.sleep(50 * time.Millisecond); r.ctx.Err() != nil {
				return fmt.Errorf("no answer for key %s", key)
			}
		}
	}
	return nil
}

// readFinalState reads every key after all writes are settled, so each read has only one right answer.
func (r *run) readFinalState() error {
	if err := r.readKeys(r.listAllKeys()); err != nil {
		return err
	}
	return cluster.WaitUntil(r.ctx, 30*time.Second, func() error {
		status, err := r.cluster.GetStatus(r.ctx)
		if payments := status.GetPayments(); err == nil && (!status.AllShardsServing || payments.GetHeldAmount() != 0 || payments.GetTransitAmount() != 0) {
			return fmt.Errorf("expected all shards to serve with nothing held or in transit, got %v, not serving: %v", payments, status.ShardsNotServing)
		}
		return err
	})
}

func (r *run) collectDigests() error {
	r.sleep(2 * time.Second) // Followers outside the eager quorum get the log late.
	for _, node := range r.cluster.ListMembers() {
		var response api.GetShardDigestsResponse
		if err := node.CallAdmin(r.ctx, "GetShardDigests", &api.GetShardDigestsRequest{}, &response); err != nil {
			return err
		}
		for _, digest := range response.Digests {
			r.record.Digests = append(r.record.Digests, record.Digest{Node: node.Name, Shard: digest.Shard, AppliedIndex: digest.AppliedIndex, Digest: digest.Digest})
		}
	}
	return nil
}
