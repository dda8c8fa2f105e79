package test

import (
	"archive/zip"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

var newFixturePath = flag.String("write-fixture", "", "save a new data directory fixture as this zip `file`; keep the old ones")

const fixtureClusterName = "fixture"

// fixtureHosts replaces the identifiers of the machine that writes a fixture, so that no reader is that machine.
const fixtureHosts = `[{"hostname":"fixture","machine_id":"fixture","kernel_boot_id":"fixture","runtime_directory":"/run/wqkv"}]`

var fixtureServerArguments = []string{"--cluster-name", fixtureClusterName, "--min-log-size", "16KiB"}

// A fixture has the directories of five stopped nodes, with this data in checkpoints and in the log.
var (
	checkpointedData = dataSet{"checkpointed", 40, 200}
	loggedData       = dataSet{"logged", 10, 20}
)

func TestCommittedDataDirectoriesOpen(t *testing.T) {
	paths, err := filepath.Glob("testdata/format-*.zip")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d fixtures, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			c, nodes := prepareFixtureCluster(t, path)
			c.clearLostState(nodes)
			c.verifyData(checkpointedData)
			c.verifyData(loggedData)
			result, err := c.openClient().Add(t.Context(), client.AddRequest{Key: "balance", Delta: -2})
			if err != nil || result.Balance != 40 {
				t.Fatalf("Add returned %+v, error %v; expected the balance 40", result, err)
			}
			requireNoError(t, c.CompareDigests(t.Context()))
			c.waitForProtocolVersion(protocol.Latest, nodes...)
		})
	}
}

// An operator who skips a release must be able to go back from the first node.
func TestDirectoryOfVersion1IsBoundOnlyByAPeer(t *testing.T) {
	c, nodes := prepareFixtureCluster(t, "testdata/format-1.zip")
	// The format version is at offset 8 of the manifest.
	expectFormatVersion := func(expected protocol.Version) error {
		manifest, err := os.ReadFile(filepath.Join(c.directory, "n1", "manifest"))
		if err == nil && manifest[8] != byte(expected) {
			return fmt.Errorf("the manifest has format version %d, expected %d", manifest[8], expected)
		}
		return err
	}
	c.startAdmittedCopy(nodes[0])
	c.startExecutable(c.getBuildOf(refusedRelease).binaryPath, nodes[3])
	c.waitForLogLine(nodes[0], "no longer supported")
	c.startExecutable(c.getReleasedBuild().binaryPath, nodes[1])
	if output, exitCode := c.runBinary("node", "add", nodes[1].GetAddress(), "--no-wait", "--endpoints", nodes[1].APIURL); exitCode != 0 {
		t.Fatalf("node add exited with code %d: %s", exitCode, output)
	}
	c.waitForLogLine(nodes[0], "requires protocol version 6 of its peers")
	requireNoError(t, expectFormatVersion(protocol.Version1))
	c.startAdmittedCopy(nodes[2])
	c.waitUntil(func(context.Context) error { return expectFormatVersion(protocol.Version6) })
}

func TestDirectoryOfVersion1RefusesVersionLimit(t *testing.T) {
	c, nodes := prepareFixtureCluster(t, "testdata/format-1.zip")
	output, exitCode := c.runBinary(slices.Concat(nodes[0].Command[1:], []string{"--max-protocol-version", "5"})...)
	if exitCode == 0 || !strings.Contains(output, "--max-protocol-version is 5, and") {
		t.Fatalf("the node exited with code %d, expected a refusal that names the flag: %s", exitCode, output)
	}
}

// The backup has the keys account/0 to account/99, each with its number as the balance.
func TestCommittedBackupOfVersion1Restores(t *testing.T) {
	c, config := prepareCluster(t, 5, 5)
	config.Settings.ForRestore = true
	c.startNodes(config)
	c.extractFixture("testdata/backup-1.zip")
	requireNoError(t, c.runCommand("restore", filepath.Join(c.directory, "backup")))
	page, err := c.openClient().Scan(t.Context(), client.ScanRequest{Limit: client.MaxScanLimit})
	if err != nil || len(page.Entries) != 100 || slices.ContainsFunc(page.Entries, func(entry client.Entry) bool { return entry.Key != "account/"+string(entry.Value) }) {
		t.Errorf("the keys are %+v, error %v; expected 100 accounts", page.Entries, err)
	}
}

func (c *testCluster) extractFixture(path string) {
	archive, err := zip.OpenReader(path)
	requireNoError(c.t, err)
	requireNoError(c.t, errors.Join(os.CopyFS(c.directory, archive), archive.Close()))
}

// prepareFixtureCluster returns the fixture's nodes, which are not started.
func prepareFixtureCluster(t *testing.T, path string) (c *testCluster, nodes []devcluster.Node) {
	c, config := prepareCluster(t, 5, 5)
	c.extractFixture(path)
	c.Local = &harness.Local{Remote: harness.NewRemote(nil, nil)}
	for index := range config.NodeCount {
		name, address := fmt.Sprint("n", index+1), fmt.Sprint("127.0.0.1:", config.BasePort+index)
		directory := filepath.Join(c.directory, name)
		rewriteAddresses(t, storage.Options{Directory: directory, ClusterName: fixtureClusterName, NodeName: name}, config.BasePort)
		c.Endpoints = append(c.Endpoints, "http://"+address)
		nodes = append(nodes, devcluster.Node{APIURL: c.Endpoints[index], LogFile: directory + ".log", Command: []string{
			binaryPath, "server", "--name", name, "--cluster-name", fixtureClusterName, "--data-dir", directory, "--listen", address, "--max-procs", "2",
			"--runtime-dir", filepath.Join(c.directory, "runtime"), // every copy of a fixture has the same cluster ID
		}})
	}
	return c, nodes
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
	c := startCluster(t, 5, 5, fixtureServerArguments...)
	c.writeUntilCheckpointed(checkpointedData)
	c.writeData(loggedData)
	requireNoError(t, errors.Join(c.runCommand("add", "balance", "42", "--create"), c.Stop()))
	c.saveFixture(t.TempDir())
}

// saveFixture adds the directories of the stopped nodes to staging, and writes that as the new fixture.
func (c *testCluster) saveFixture(staging string) {
	t := c.t
	for _, node := range c.Nodes {
		requireNoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "hosts"), []byte(fixtureHosts), 0o600))
		requireNoError(t, os.Rename(node.DataDirectory, filepath.Join(staging, node.ID)))
	}
	file, err := os.Create(*newFixturePath)
	requireNoError(t, err)
	archive := zip.NewWriter(file)
	requireNoError(t, errors.Join(archive.AddFS(os.DirFS(staging)), archive.Close(), file.Close()))
}
