package test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"bunting.example/wqkv/internal/base/protocol"
)

// release is an earlier commit. Tests that use one need the git history.
type release struct {
	commit  string
	version protocol.Version
	build   func() (releasedBuild, error)
}

func newRelease(commit string, version protocol.Version) release {
	return release{commit, version, sync.OnceValues(func() (releasedBuild, error) { return buildReleasedCommit(commit, version) })}
}

// previousRelease is the only one from which a cluster is upgraded node by node.
var previousRelease = newRelease("cc1d362a", protocol.Version5)

// refusedRelease is the last one whose nodes, clients and commands are refused. It has no clientPath.
var refusedRelease = newRelease("ef65440", protocol.Version4)

// releasedKeyCount is the number of workers in testdata/released_client. Each also has two keys for transfers.
const releasedKeyCount = 32

// releasedBuild contains the executables of a release.
type releasedBuild struct{ binaryPath, clientPath string }

// buildReleasedCommit builds beside binaryPath, which TestMain removes.
func buildReleasedCommit(releasedCommit string, version protocol.Version) (releasedBuild, error) {
	directory := filepath.Join(filepath.Dir(binaryPath), "released-"+releasedCommit)
	if err := os.CopyFS(filepath.Join(directory, "cmd", "released_client"), os.DirFS("testdata/released_client")); err != nil {
		return releasedBuild{}, err
	}
	packages := []string{"./cmd/wqkv"}
	if version >= protocol.Oldest {
		packages = append(packages, "./cmd/released_client")
	}
	for _, arguments := range [][]string{
		{"git", "-C", "..", "archive", "--output", directory + ".tar", releasedCommit},
		{"tar", "-xf", directory + ".tar", "-C", directory},
		// With -trimpath the build cache applies, although the directory is new. Without cgo, test/install shares it.
		append([]string{"env", "CGO_ENABLED=0", "go", "build", "-C", directory, "-trimpath", "-buildvcs=false", "-o", "bin/"}, packages...),
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return releasedBuild{}, fmt.Errorf("build commit %s, which needs a clone with its history: %q: %w\n%s", releasedCommit, arguments, err, output)
		}
	}
	return releasedBuild{filepath.Join(directory, "bin", "wqkv"), filepath.Join(directory, "bin", "released_client")}, nil
}

func (c *testCluster) getReleasedBuild() releasedBuild { return c.getBuildOf(previousRelease) }

func (c *testCluster) getBuildOf(released release) releasedBuild {
	build, err := released.build()
	requireNoError(c.t, err)
	return build
}

// releasedLoad is a running testdata/released_client.
type releasedLoad struct {
	cluster *testCluster
	input   io.Closer
	// balance is that of every key after the last complete round.
	balance atomic.Int64
	exited  chan struct{}
	err     error // valid once exited is closed
}

func (c *testCluster) startReleasedLoad(keyPrefix string, endpoints []string) *releasedLoad {
	load := &releasedLoad{cluster: c, exited: make(chan struct{})}
	process := exec.CommandContext(c.t.Context(), c.getReleasedBuild().clientPath, append([]string{keyPrefix}, endpoints...)...)
	var errorOutput bytes.Buffer
	process.Stderr = &errorOutput
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	requireNoError(c.t, errors.Join(inputErr, outputErr, process.Start()))
	load.input = input
	go func() {
		defer close(load.exited)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			balance, _ := strconv.ParseInt(lines.Text(), 10, 64)
			load.balance.Store(balance)
		}
		if err := process.Wait(); err != nil {
			load.err = fmt.Errorf("the released client failed: %w: %s", err, &errorOutput)
		}
	}()
	c.t.Cleanup(func() { <-load.exited }) // the test's context has killed it
	load.waitForProgress()
	return load
}

// waitForProgress waits for several more rounds, and fails the test if the client has failed.
func (l *releasedLoad) waitForProgress() {
	l.cluster.t.Helper()
	expected := l.balance.Load() + 50
	l.cluster.waitUntil(func(context.Context) error {
		select {
		case <-l.exited:
			l.cluster.t.Fatal(l.err)
		default:
		}
		if balance := l.balance.Load(); balance < expected {
			return fmt.Errorf("the released client has reached the balance %d, expected %d", balance, expected)
		}
		return nil
	})
}

// stop returns the final balance of every key.
func (l *releasedLoad) stop() int64 {
	l.cluster.t.Helper()
	l.input.Close()
	<-l.exited
	requireNoError(l.cluster.t, l.err)
	return l.balance.Load()
}
