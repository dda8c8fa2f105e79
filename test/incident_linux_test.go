package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/test/harness"
)

func requirePrograms(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") == "" {
			t.Skipf("%s is not on PATH", name)
		}
	}
}

// buildBrowserCommand returns a command that prints the document at url as a browser has parsed it.
func buildBrowserCommand(t *testing.T, url string) []string {
	return []string{"chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--disable-component-update",
		"--no-proxy-server", "--user-data-dir=" + t.TempDir(), "--dump-dom", url + "/?paused"}
}

// getOutput returns the standard output of command, and its error as further text.
func getOutput(t *testing.T, command ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), harness.ProgressTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, command[0], command[1:]...).Output()
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return fmt.Sprintf("%s%v: %s", output, err, exitError.Stderr)
	}
	requireNoError(t, err)
	return string(output)
}

// With equal votes, five of seven nodes are a quorum of every shard, even if the machine has made some look slow before.
func TestBothSidesOfNetworkSplitSayWhatTheyKnow(t *testing.T) {
	requirePrograms(t, "chromium", "nsenter", "ip", "nft")
	c, _ := prepareCluster(t, 7, 7)
	large, small := createLinkedNamespaces(t)
	var addresses []string
	for index, side := range []networkNamespace{large, large, large, large, large, small, small} {
		addresses = append(addresses, side.getNodeAddress(index))
		side.startNode(c.directory, index, "--reweighting", "off")
	}
	large.runScript(binaryPath + " init --replicas 7 --shards 8 " + strings.Join(addresses, " "))
	waitForViews := func(side networkNamespace, address string, commandPatterns, pagePatterns []string) {
		t.Helper()
		c.waitForMatches(func() string { return getOutput(t, side.wrapCommand(binaryPath, "status", "--endpoints", address)...) }, commandPatterns...)
		c.waitForMatches(func() string { return getOutput(t, side.wrapCommand(buildBrowserCommand(t, "http://"+address)...)...) }, pagePatterns...)
	}

	large.runScript("nft 'add table inet split; add chain inet split input { type filter hook input priority 0; }; add rule inet split input iifname side drop'")
	small.runScript("nft 'add table inet split; add chain inet split input { type filter hook input priority 0; }; add rule inet split input iifname side drop'")
	const largeView, smallView = "This is the view of n1, n2, n3, n4, n5, which cannot reach n6, n7", "This is the view of n6, n7, which cannot reach n1, n2, n3, n4, n5"
	waitForViews(large, addresses[0], []string{largeView, `n6 .* unreachable `, `Shards not serving: +none`, `Write attempts: +>=`},
		[]string{`id="banner" class="slow">All 9 shards are serving.* Nodes unreachable: n6, n7\. ` + largeView})
	waitForViews(small, addresses[6], []string{smallView, `n1 .* unreachable .* \? +~9 +~\d`, `Shards not serving: +unknown`, `Shards unknown: +9 `},
		[]string{`id="banner" class="down">Shards in an unknown state: 9 of 9\..*` + smallView, `Read attempts per second</dt><dd>≥`})

	large.runScript("nft delete table inet split")
	small.runScript("nft delete table inet split")
	c.waitForMatches(func() string {
		return getOutput(t, small.wrapCommand(binaryPath, "status", "--endpoints", addresses[6])...)
	},
		`(?s)(healthy.*){7}Shards not serving: +none`, `Write attempts: +\d`)
}

func TestStatusNamesPartitionsAndCutLinks(t *testing.T) {
	c := startCluster(t, 7, 7, "--reweighting", "off")
	cutLinks := func(from, to []int) {
		for _, ends := range [][2][]int{{from, to}, {to, from}} {
			fault := &wqkvv1.SetFaultRequest{}
			for _, index := range ends[1] {
				fault.DropTo = append(fault.DropTo, c.Nodes[index].ID)
			}
			for _, index := range ends[0] {
				requireNoError(t, c.SetFault(t.Context(), fault, c.Nodes[index]))
			}
		}
	}
	cutLinks([]int{0, 1, 2, 3, 4}, []int{5, 6})
	for _, node := range []int{0, 6} {
		c.Endpoints = []string{c.Nodes[node].APIURL}
		c.waitForMatches(func() string { return c.getPage("/") }, `Nodes cut off: n6, n7\.`,
			regexp.QuoteMeta("split into 2 groups with no working link between them: n1, n2, n3, n4, n5 (serving 9 shards); n6, n7 (serving 0 shards)."))
		if page := c.getPage("/"); strings.Contains(page, "is healthy now") || strings.Contains(page, "is down") {
			t.Errorf("the page of %s calls a node healthy or down that is cut off:\n%s", c.Nodes[node].ID, page)
		}
	}

	requireNoError(t, c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{}, c.Nodes...))
	cutLinks([]int{0}, []int{1, 2})
	c.waitForMatches(func() string { return c.waitForCommand("status") }, `Cut links: between n1 and n2, n3\.`, `n2 .*hears nothing from n1`)
	c.waitForMatches(func() string { return c.getPage("/") }, `id="banner" class="slow">.*Cut links: between n1 and n2, n3\.`)
}

func TestPageIsRedWhileDisksAreFull(t *testing.T) {
	requirePrograms(t, "chromium")
	c, config := prepareCluster(t, 5, 5)
	config.ServerArguments = append(config.ServerArguments, "--min-free-disk", "32MiB")
	directories := mountSmallDisks(t, config, "size=64m")
	c.startNodes(config)
	resizeFillers := func(sizeBytes int) {
		for _, directory := range directories {
			requireNoError(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, sizeBytes), 0o600))
		}
	}
	getPage := func() string { return getOutput(t, buildBrowserCommand(t, c.Endpoints[0])...) }
	resizeFillers(52 << 20)
	c.requireDiskRefusal()
	c.waitForMatches(getPage, `id="banner" class="down">Writes are refused: \d shards take no new data\. All 9 shards are serving reads`)
	c.waitForMatches(func() string {
		c.requireDiskRefusal()
		return c.getPage("/") // a browser can need longer to start than the rate's window lasts
	}, `Write attempts per second<dd>[^<]*<small>[^<]*refused`)
	c.waitForMatches(func() string { return c.waitForCommand("status") }, `Writes are refused`, `node n1 has (\d|1[012]) MiB of free disk space`)

	// The nodes stay limited, and their figure follows the disk.
	for _, directory := range directories {
		requireNoError(t, os.Truncate(filepath.Join(directory, "filler"), 34<<20))
	}
	c.waitForMatches(func() string { return c.waitForCommand("status") }, `Writes are refused`, `node n1 has (1[89]|2\d|30) MiB of free disk space`)
	resizeFillers(0)
	c.waitForMatches(getPage, `id="banner" class="(healthy|slow)">All 9 shards are serving\.`)
}
