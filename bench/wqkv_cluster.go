package main

import (
	"context"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/loadgen"
)

func startWqkvWithClient(ctx context.Context, settings *settings, directory string) (*deployment, error) {
	return startWqkv(ctx, settings, directory, func(endpoints []string) (loadgen.Store, error) {
		return loadgen.OpenClientStore(ctx, client.Config{Endpoints: endpoints})
	})
}

func buildHTTPStarter(interfaceName string) startFunc {
	return func(ctx context.Context, settings *settings, directory string) (*deployment, error) {
		return startWqkv(ctx, settings, directory, func(endpoints []string) (loadgen.Store, error) {
			return loadgen.HTTPStores[interfaceName](endpoints, nil), nil
		})
	}
}

func startWqkv(ctx context.Context, settings *settings, directory string, openStore func(endpoints []string) (loadgen.Store, error)) (*deployment, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		BinaryPath: settings.binaryPath, DataDirectory: directory, BasePort: settings.basePort,
		NodeCount: replicaCount, Settings: &wqkvv1.ClusterSettings{ReplicaCount: replicaCount},
	})
	if err != nil {
		return nil, err
	}
	// The data is discarded, so an error of Stop changes nothing.
	started := &deployment{stop: func() { _ = cluster.Stop() }}
	if started.store, err = openStore(cluster.ListEndpoints()); err != nil {
		started.stop()
		return nil, err
	}
	for _, node := range cluster.Describe().Nodes {
		started.processIDs = append(started.processIDs, node.PID)
	}
	return started, nil
}
