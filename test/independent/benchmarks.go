package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

const (
	benchDuration  = 45 * time.Second
	paymentsPrefix = "payments/"
)

var benchFlagsByWorkload = map[string][]string{
	"wallet":   {"--key-prefix", "wallet/", "--rate", "3000"},
	"merchant": {"--key-prefix", "merchant/", "--rate", "1000", "--hot-rate", "1000", "--interface", "stream"},
	"payments": {"--key-prefix", paymentsPrefix, "--rate", "1000", "--hold-percent", "30", "--idempotency-keys"},
}

// benchAcrossRestore runs `wqkv bench` through faults and a backup, and again on a cluster restored from its final state.
func (r *run) benchAcrossRestore(ctx context.Context) error {
	var final record.Snapshot
	err := r.runSideCluster(ctx, "bench", r.record.ReplicaCount+1, nil, func(side *run) (err error) {
		if err := r.benchThroughFaults(side, "backup-under-load"); err != nil {
			return err
		}
		if _, err := side.cluster.RunCommand(ctx, "backup", r.getPath("backup-at-rest")); err != nil {
			return err
		}
		final, err = side.exportCluster(ctx, side.cluster)
		return err
	})
	if err != nil {
		return err
	}
	for _, backupName := range []string{"backup-under-load", "backup-at-rest"} {
		err = errors.Join(err, r.runSideCluster(ctx, "restored-"+backupName, r.record.ReplicaCount, []string{"--for-restore"}, func(side *run) error {
			if _, err := side.cluster.RunCommand(ctx, "restore", r.getPath(backupName)); err != nil {
				return err
			}
			restored, err := side.exportCluster(ctx, side.cluster)
			if err != nil {
				return err
			}
			isAtRest := backupName == "backup-at-rest"
			r.record.BenchRestores = append(r.record.BenchRestores, record.BenchRestore{IsAtRest: isAtRest,
				ExpectedTotal: sumPayments(final), Total: sumPayments(restored), HasFinalValues: maps.Equal(final.Values, restored.Values)})
			if !isAtRest {
				return nil // Its open holds would change balances that a benchmark takes for its own.
			}
			return r.benchThroughFaults(side, "backup-of-restored", "--skip-load")
		}))
	}
	return err
}

func sumPayments(snapshot record.Snapshot) int64 {
	total := snapshot.Held + snapshot.InTransit
	for key, value := range snapshot.Values {
		if strings.HasPrefix(key, paymentsPrefix) {
			balance, _ := strconv.ParseInt(value, 10, 64) // 0 makes the total differ.
			total += balance
		}
	}
	return total
}

// benchThroughFaults runs all workloads at once on the cluster of side, and records their verdicts.
func (r *run) benchThroughFaults(side *run, backupName string, flags ...string) error {
	var generators sync.WaitGroup
	defer generators.Wait()
	start := time.Now().Add(5 * time.Second) // The generators load their keys until then.
	flags = append(flags, "--json", "--keys", "2000", "--start-at", start.Format(time.RFC3339Nano), "--duration", benchDuration.String())
	for workload, workloadFlags := range benchFlagsByWorkload {
		generators.Go(func() {
			output, err := side.cluster.RunCommand(side.ctx, slices.Concat([]string{"bench", "--workload", workload}, workloadFlags, flags)...)
			var report record.BenchReport
			if decodeErr := json.Unmarshal(output, &report); decodeErr != nil {
				r.recordFailure("bench "+workload, errors.Join(err, decodeErr))
			}
			r.updateRecord(func(rec *record.Record) { rec.BenchReports = append(rec.BenchReports, report) })
		})
	}
	side.sleep(time.Until(start) + time.Second)
	faults := []func() error{
		func() error { return side.failMinority(cluster.KillNodes) },
		func() error { return side.failMinority(cluster.PauseNodes) },
		func() error {
			err := side.partitionMinority(side.shuffleMembers())
			side.sleep(3 * time.Second)
			return err
		},
		func() error {
			cluster.KillNodes(side.shuffleMembers()[:1])
			_, err := runSnapshotCommand(side.ctx, side.cluster, "backup", r.getPath(backupName))
			return err
		},
		func() error { return side.killEverything(false) },
		side.dropRandomLinks,
	}
	end := start.Add(benchDuration)
	for index, inject := range faults {
		if time.Now().After(end) {
			return fmt.Errorf("the load ended after %d of %d faults", index, len(faults))
		}
		if err := errors.Join(inject(), side.cluster.Heal(side.ctx, recoveryTimeout)); err != nil {
			return err
		}
	}
	side.pauseRandomNodes(side.cluster.ListMembers(), func() bool { return time.Now().After(end) })
	return nil
}
