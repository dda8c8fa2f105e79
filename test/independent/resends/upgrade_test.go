package resends

import (
	"errors"
	"fmt"
	"testing"

	"bunting.example/independent/cluster"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// startReleasedCluster returns a ledger with payments, in a cluster of commit.
func startReleasedCluster(t *testing.T, commit string, replicaCount int) (*testCluster, *ledger) {
	config := newConfig(t, "cluster", replicaCount)
	config.Binary = getBinary(t, releaseBuilders[commit])
	c := startCluster(t, config)
	c.Binary = getBinary(t, buildCheckout)
	c.runsFirstRelease = commit == releasedCommits[0]
	if commit == "cc1d362a" {
		c.useNewAPI()
	}
	l := c.openLedger("payments")
	l.writePayments(400)
	return c, l
}

func (c *testCluster) upgradeNodes(binary string, protocolVersion uint32) {
	c.t.Helper()
	c.restartInTurn(binary)
	c.waitForProtocolVersion(protocolVersion)
}

func (c *testCluster) waitForProtocolVersion(protocolVersion uint32) {
	c.t.Helper()
	c.waitForStatus(fmt.Sprint("protocol version ", protocolVersion), func(status *api.ClusterStatus) bool {
		return status.ProtocolVersion == protocolVersion
	})
}

func (c *testCluster) useNewAPI() {
	c.usesOldAPI = false
	c.connectTargets()
}

// upgradeFromVersion4 goes through commit cc1d362a, the only release that accepts both the old and the new forms of requests.
func upgradeFromVersion4(c *testCluster, l *ledger) {
	l.runUnderLoad(func() { c.upgradeNodes(getBinary(c.t, releaseBuilders["cc1d362a"]), 5) })
	c.useNewAPI()
	l.runUnderLoad(func() { c.upgradeNodes(getBinary(c.t, buildCheckout), 6) })
}

// upgradeToUnlimitedRetention also restores an incremental backup of the result.
func upgradeToUnlimitedRetention(c *testCluster, l *ledger) (restored *testCluster) {
	upgradeFromVersion4(c, l)
	c.requireCommandError("idempotency_retention", "settings", "set", "api_version=5")
	c.runCommand("settings", "set", "api_version=5", "idempotency_retention=unlimited")
	c.runCommand("backup", c.getPath("full"))
	l.writePayments(200)
	cluster.KillNodes(c.ListMembers())
	c.heal()
	l.verify()
	c.runCommand("backup", c.getPath("incremental"), "--base", c.getPath("full"))
	restored = startRestoreTarget(c.t, "restored", c.ReplicaCount, 5)
	l.restoreAndVerify(restored, c.getPath("incremental"))
	return restored
}

func TestUpgradeToUnlimitedRetention(t *testing.T) {
	runWithReplicas(t, 6, func(t *testing.T, replicaCount int) {
		upgradeToUnlimitedRetention(startReleasedCluster(t, "ef65440", replicaCount))
	})
}

func TestUpgradeFromSecondRelease(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c, unkeyed := startReleasedCluster(t, "8f30b3f", replicaCount)
		unkeyed.runUnderLoad(func() { c.upgradeNodes(getBinary(t, releaseBuilders["ef65440"]), 4) })
		unkeyed.verify()
		l := c.openLedger("later")
		l.writePayments(400)
		restored := upgradeToUnlimitedRetention(c, l)
		// Version 5 refuses the resends whose outcomes are from before version 4.
		unkeyed.allowsForgetting = true
		unkeyed.verify()
		unkeyed.copyTo(restored).verify()
	})
}

func TestUpgradeToFiniteRetention(t *testing.T) {
	runWithReplicas(t, 5, func(t *testing.T, replicaCount int) {
		c, l := startReleasedCluster(t, "ef65440", replicaCount)
		upgradeFromVersion4(c, l)
		l.writePayments(200)
		c.runCommand("settings", "set", "api_version=5", "idempotency_retention=24h")
		l.isAlwaysDated = true
		l.verify()

		l.allowsForgetting = true
		c.runCommand("settings", "set", "idempotency_retention=2s", "--confirm")
		c.waitUntil(func() error {
			l.runConcurrently(workerCount, func(int) error { return l.resendRandomWrite() })
			if l.forgottenCount.Load() == 0 {
				return errors.New("no resend was refused")
			}
			return nil
		})
		// These nodes restart with the short retention in their maps.
		cluster.KillNodes(c.PickMinority())
		c.runCommand("settings", "set", "idempotency_retention=unlimited")
		cluster.KillNodes(c.ListMembers())
		c.heal()
		l.writePayments(200)
		l.verify()
		c.runCommand("backup", c.getPath("backup"))
		cluster.KillNodes(c.ListMembers())
		l.verifyRestore(c.getPath("backup"), 2)
	})
}
