package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"bunting.example/wqkv/internal/tools/loadgen"
)

// etcdMemberArgument makes this binary run as an etcd server.
const etcdMemberArgument = "etcd-member"

// etcdCluster is one process per member. Member i listens for clients on basePort+2i and for peers on the next port.
type etcdCluster struct {
	directory string
	basePort  int
	members   []*exec.Cmd
}

// startEtcd loads the keys and then restarts the members, because etcd stays slow after a bulk load.
func startEtcd(ctx context.Context, settings *settings, directory string) (*deployment, error) {
	cluster := &etcdCluster{directory: directory, basePort: settings.basePort}
	var endpoints []string
	for index := range replicaCount {
		endpoints = append(endpoints, cluster.formatURL(2*index))
	}
	store, err := openEtcdStore(endpoints)
	if err != nil {
		return nil, err
	}
	started := &deployment{store: store, stop: cluster.stopMembers}
	if err := cluster.startMembers(ctx, store); err != nil {
		return started, err
	}
	load := settings.config
	load.WarmUp, load.Duration, load.Rate = 0, time.Millisecond, 1
	if _, err := loadgen.Run(ctx, load, store); err != nil {
		return started, err
	}
	cluster.stopMembers()
	if err := cluster.startMembers(ctx, store); err != nil {
		return started, err
	}
	for _, member := range cluster.members {
		started.processIDs = append(started.processIDs, member.Process.Pid)
	}
	return started, nil
}

func (c *etcdCluster) formatURL(portOffset int) string {
	return fmt.Sprintf("http://127.0.0.1:%d", c.basePort+portOffset)
}

// startMembers returns once every connection of store serves linearizable reads.
func (c *etcdCluster) startMembers(ctx context.Context, store *etcdStore) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var peers []string
	for index := range replicaCount {
		peers = append(peers, fmt.Sprintf("m%d=%s", index, c.formatURL(2*index+1)))
	}
	for index := range replicaCount {
		name, clientURL, peerURL := fmt.Sprintf("m%d", index), c.formatURL(2*index), c.formatURL(2*index+1)
		member := exec.Command(executable, etcdMemberArgument,
			"--name", name, "--data-dir", filepath.Join(c.directory, name), "--initial-cluster", strings.Join(peers, ","),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--quota-backend-bytes", "8589934592", "--log-level", "fatal", "--enable-grpc-gateway=false")
		// etcd allocates heavily, and memory is not what is compared.
		member.Env = append(os.Environ(), "GOGC=400")
		member.Stderr = os.Stderr
		member.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := member.Start(); err != nil {
			return err
		}
		c.members = append(c.members, member)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, client := range store.clients {
		for _, err := client.Get(ctx, "ready"); err != nil; _, err = client.Get(ctx, "ready") {
			if ctx.Err() != nil {
				return fmt.Errorf("etcd member %s did not become ready: %w", client.Endpoints()[0], err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

// stopMembers uses SIGKILL: a graceful stop of all members waits for a leadership handover that cannot succeed.
func (c *etcdCluster) stopMembers() {
	for _, member := range c.members {
		_ = member.Process.Kill() // it may have exited already
		_ = member.Wait()
	}
	c.members = nil
}
