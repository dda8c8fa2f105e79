// Package resends checks from outside that an idempotency key gets its first outcome however late it is resent.
// Its clusters have tiny tails, files and filters, so nearly every outcome is read from an archive file.
package resends

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"bunting.example/independent/cluster"
)

const repositoryRoot = "../../.."

var (
	replicaCountList = flag.String("replicas", "", "run every test, also the long ones, at each of these replica counts, such as 5,6,7")
	outputDirectory  = flag.String("output", "", "directory that keeps each test's record and logs (default: a temporary one)")

	// releasedCommits has the release with protocol version i+1 at index i.
	releasedCommits = []string{"2b31e5e", "8f30b3f", "6a4e5e2", "ef65440", "cc1d362a"}

	buildDirectory  string
	buildCheckout   = sync.OnceValues(func() (string, error) { return cluster.BuildCheckout(repositoryRoot, buildDirectory) })
	releaseBuilders = map[string]func() (string, error){}
)

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "wqkv-resends-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(buildDirectory)
	for _, commit := range releasedCommits {
		releaseBuilders[commit] = sync.OnceValues(func() (string, error) {
			return cluster.BuildRelease(repositoryRoot, commit, buildDirectory)
		})
	}
	m.Run()
}

// onlyInFullRun is the default replica count of a test that runs only with -replicas.
const onlyInFullRun = 0

func runWithReplicas(t *testing.T, defaultCount int, test func(t *testing.T, replicaCount int)) {
	if *replicaCountList == "" && defaultCount == onlyInFullRun {
		t.Skip("needs -replicas")
	}
	t.Parallel()
	for text := range strings.SplitSeq(cmp.Or(*replicaCountList, strconv.Itoa(defaultCount)), ",") {
		replicaCount, err := strconv.Atoi(text)
		requireNoError(t, err)
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) { test(t, replicaCount) })
	}
}

func getBinary(t *testing.T, build func() (string, error)) string {
	t.Helper()
	binary, err := build()
	requireNoError(t, err)
	return binary
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
