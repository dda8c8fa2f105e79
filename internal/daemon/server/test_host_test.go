package server

import (
	"fmt"
	"sync"
	"testing"

	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// testHost has what the nodes of one test share, as processes of one machine do.
type testHost struct {
	runtimeDirectory string
	// nextPort and endPort bound the unused ports of the test's latest reservation.
	nextPort, endPort int
}

var (
	testHostsMutex sync.Mutex
	testHosts      = map[testing.TB]*testHost{}
)

// getTestHost requires testHostsMutex.
func getTestHost(t testing.TB) *testHost {
	if testHosts[t] == nil {
		testHosts[t] = &testHost{runtimeDirectory: clustertest.CreateRuntimeDirectory(t)}
		t.Cleanup(func() {
			testHostsMutex.Lock()
			defer testHostsMutex.Unlock()
			delete(testHosts, t)
		})
	}
	return testHosts[t]
}

func getRuntimeDirectory(t testing.TB) string {
	testHostsMutex.Lock()
	defer testHostsMutex.Unlock()
	return getTestHost(t).runtimeDirectory
}

// reserveAddress returns an address that stays the test's own while nothing listens on it.
// An ephemeral port can pass to any socket during a restart, and the node's peers would dial its new owner.
func reserveAddress(t testing.TB) string {
	testHostsMutex.Lock()
	defer testHostsMutex.Unlock()
	host := getTestHost(t)
	if host.nextPort == host.endPort {
		host.nextPort = clustertest.ReservePorts(t)
		host.endPort = host.nextPort + devcluster.ReservedPortCount
	}
	host.nextPort++
	return fmt.Sprint("127.0.0.1:", host.nextPort-1)
}
