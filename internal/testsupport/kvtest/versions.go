package kvtest

// A node replays the entries of earlier releases, and serves at the oldest version until an upgrade ends.
// So a test whose rule holds at those versions too runs at each of them. The version is part of the subtest's
// name, which needs no global state, and lets -run select it.

import (
	"fmt"
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func formatVersionName(version protocol.Version) string { return fmt.Sprintf("protocol_%d", version) }

// RunAtVersion runs each of tests as a subtest for which GetTestVersion returns version.
func RunAtVersion(t *testing.T, version protocol.Version, tests ...func(*testing.T)) {
	t.Run(formatVersionName(version), func(t *testing.T) {
		for _, test := range tests {
			qualifiedName := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
			t.Run(strings.TrimPrefix(path.Ext(qualifiedName), "."), test)
		}
	})
}

// RunAtEarlierVersions is RunAtVersion for each version before the latest that NewCluster supports.
func RunAtEarlierVersions(t *testing.T, tests ...func(*testing.T)) {
	for version := protocol.Version3; version < protocol.Latest; version++ {
		RunAtVersion(t, version, tests...)
	}
}

// GetTestVersion returns the version of the RunAtVersion that t runs in, or else the latest.
func GetTestVersion(t Reporter) protocol.Version {
	for version := protocol.Version3; version < protocol.Latest; version++ {
		if strings.Contains(t.Name(), "/"+formatVersionName(version)+"/") {
			return version
		}
	}
	return protocol.Latest
}
