package test

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

var newFixturePath = flag.String("write-fixture", "", "save a new data directory fixture as this zip `file`; keep the old ones")

const fixtureClusterName = "fixture"

// A fixture has the directories of five stopped nodes, with this data in checkpoints and in the log.
var (
	checkpointedData = dataSet{"checkpointed", 40, 200}
	loggedData       = dataSet{"logged", 10, 20}
)

func TestCommittedDataDirectoriesOpen(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d fixtures, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			c, config := prepareCluster(t, 5, 5)
			archive, err := zip.OpenReader(path)
			requireNoError(t, err)
			requireNoError(t, errors.Join(os.CopyFS(c.directory, archive), archive.Close()))
			c.Local = &harness.Local{Remote: harness.NewRemote(nil, nil)}
			var nodes []devcluster.Node
			for index := range config.NodeCount {
				name, address := fmt.Sprint("n", index+1), fmt.Sprint("127.0.0.1:", config.BasePort+index)
				directory := filepath.Join(c.directory, name)
				rewriteAddresses(t, storage.Options{Directory: directory, ClusterName: fixtureClusterName, NodeName: name}, config.BasePort)
				c.Endpoints = append(c.Endpoints, "http://"+address)
				nodes = append(nodes, devcluster.Node{APIURL: c.Endpoints[index], LogFile: directory + ".log", Command: []string{
					binaryPath, "server", "--name", name, "--cluster-name", fixtureClusterName, "--data-dir", directory, "--listen", address, "--max-procs", "2",
				}})
			}
			c.clearLostState(nodes)
			c.verifyData(checkpointedData)
			c.verifyData(loggedData)
			result, err := c.openClient().Add(t.Context(), client.AddRequest{Key: "balance", Delta: -2})
			if err != nil || result.Balance != 40 {
				t.Fatalf("Add returned %+v, error %v; expected the balance 40", result, err)
			}
			requireNoError(t, c.CompareDigests(t.Context()))
		})
	}
}

// rewriteAddresses points a node's stored map at the ports of this test.
func rewriteAddresses(t *testing.T, options storage.Options, basePort int) {
	store, err := storage.Open(options)
	requireNoError(t, err)
	encoded, err := store.LoadClusterMap()
	requireNoError(t, err)
	clusterMap, err := placement.Decode(encoded)
	requireNoError(t, err)
	for index := range clusterMap.Nodes {
		clusterMap.FindNodeByName(fmt.Sprint("n", index+1)).Address = fmt.Sprint("127.0.0.1:", basePort+index)
	}
	requireNoError(t, errors.Join(store.SaveClusterMap(clusterMap.Encode()), store.Close()))
}

func TestWriteFixture(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("runs only with -write-fixture")
	}
	c := startCluster(t, 5, 5, "--cluster-name", fixtureClusterName, "--min-log-size", "16KiB", "--machine", "")
	c.writeUntilCheckpointed(checkpointedData)
	c.writeData(loggedData)
	requireNoError(t, errors.Join(c.runCommand("add", "balance", "42", "--create"), c.Stop()))
	staging := t.TempDir()
	for _, node := range c.Nodes {
		requireNoError(t, os.Rename(node.DataDirectory, filepath.Join(staging, node.ID)))
	}
	file, err := os.Create(*newFixturePath)
	requireNoError(t, err)
	archive := zip.NewWriter(file)
	requireNoError(t, errors.Join(archive.AddFS(os.DirFS(staging)), archive.Close(), file.Close()))
}
