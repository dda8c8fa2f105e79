package test

import (
	"strings"
	"testing"
)

// No client writes, so all frames are small, and only the handshake can reveal the path's limit.
func TestNodeThatReceivesOnlySmallPacketsIsRebuilt(t *testing.T) {
	requirePrograms(t, "nsenter", "ip", "nft")
	c, _ := prepareCluster(t, 6, 5)
	healthy, faulty := createLinkedNamespaces(t)
	var addresses []string
	for index := range 5 {
		addresses = append(addresses, healthy.getNodeAddress(index))
		healthy.startNode(c.directory, index)
	}
	process := faulty.startNode(c.directory, 5)
	healthy.runScript(binaryPath + " init --replicas 5 --shards 3 --rebuild-delay 5s " + strings.Join(addresses, " ") + " " + faulty.getNodeAddress(5))
	getStatus := func() string {
		return getOutput(t, healthy.wrapCommand(binaryPath, "status", "--endpoints", addresses[0])...)
	}
	// The columns after the health are RTT, FLUSH, LEADERS and REPLICAS.
	c.waitForMatches(getStatus, `n6 .* healthy +\S+ +\S+ +\d +[1-9] `)

	// The restart ends the open connections, as their first large frame would.
	requireNoError(t, process.Process.Kill())
	_ = process.Wait() // the error is that of the signal
	faulty.runScript("nft 'add table inet mtu; add chain inet mtu input { type filter hook input priority 0; }; add rule inet mtu input iifname side meta length gt 1450 drop'")
	faulty.startNode(c.directory, 5)
	c.waitForMatches(getStatus, `n6 .* (down|cut off) +\S+ +\S+ +0 +0 `, `Shards not serving: +none`)
}

// K344: the connections are open when the fault begins, and the limit is above the size of a handshake.
func TestLeaderLosesItsShardsWhenItsPathBeginsToDropLargePackets(t *testing.T) {
	requirePrograms(t, "nsenter", "ip", "nft")
	c, _ := prepareCluster(t, 5, 5)
	healthy, faulty := createLinkedNamespaces(t)
	healthy.runScript("ip link set side mtu 9000")
	faulty.runScript("ip link set side mtu 9000")
	var addresses []string
	for index := range 4 {
		addresses = append(addresses, healthy.getNodeAddress(index))
		healthy.startNode(c.directory, index)
	}
	faulty.startNode(c.directory, 4)
	healthy.runScript(binaryPath + " init --replicas 5 --shards 4 " + strings.Join(addresses, " ") + " " + faulty.getNodeAddress(4))
	getStatus := func() string {
		return getOutput(t, healthy.wrapCommand(binaryPath, "status", "--endpoints", addresses[0])...)
	}
	c.waitForMatches(getStatus, `n5 .* healthy +\S+ +\S+ +[1-9] `)
	faulty.runScript("nft 'add table inet mtu; add chain inet mtu input { type filter hook input priority 0; }; add rule inet mtu input iifname side meta length gt 4000 drop'")
	c.waitForMatches(getStatus, `n5 .* (down|cut off) +\S+ +\S+ +0 `, `Shards not serving: +none`)
}
