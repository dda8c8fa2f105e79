package statuspage

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for a screenshot of each page")

const markupText = `<img src=x onerror="document.title='injected'">`

// buildStatus returns a cluster in cells of 15, in which n3 and every seventh node after it is slow.
func buildStatus(nodeCount int) *wqkvv1.ClusterStatus {
	status := &wqkvv1.ClusterStatus{ClusterName: "payments", KeyCount: 40_000_000, Settings: &wqkvv1.ClusterSettings{ReplicaCount: 6}}
	for index := range nodeCount {
		node := &wqkvv1.NodeSummary{
			Name: fmt.Sprintf("n%d", index+1), Zone: string(rune('a' + index%3)), Cell: uint32(index / 15),
			State: "active", Health: "healthy", RoundTripMs: 0.4, FlushMs: 1.2,
		}
		if index%7 == 2 {
			node.Health, node.Cause, node.RoundTripMs = "slow", "round trip 800 ms", 800
		}
		status.Nodes = append(status.Nodes, node)
	}
	for index := range 8 * nodeCount {
		shard := &wqkvv1.ShardStatus{Shard: uint32(index), Epoch: 1, Serving: true, ReadThreshold: 3, WriteThreshold: 3}
		for offset := range 6 {
			node := status.Nodes[(index+offset)%nodeCount]
			member := &wqkvv1.Member{Node: node.Name, Votes: 1}
			if node.Health == "slow" {
				member.Votes, shard.Epoch, shard.Reason = 0, 2, fmt.Sprintf("%s is slow (slow network); n%d should lead", node.Name, index%5)
			} else if shard.Leader == "" {
				shard.Leader = node.Name
				node.LeaderCount++
			}
			node.ReplicaCount++
			node.Votes += member.Votes
			shard.Members = append(shard.Members, member)
		}
		status.Shards = append(status.Shards, shard)
	}
	return status
}

func startBrowser(t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not on PATH")
	} else if err != nil {
		t.Fatal(err)
	}
	// A killed browser leaves a directory with a socket in TMPDIR. The path of t.TempDir can be too long for a socket.
	temporaryDirectory, err := os.MkdirTemp("", "wqkv-browser-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(temporaryDirectory) })
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 900), chromedp.Env("TMPDIR="+temporaryDirectory),
		chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(time.Minute))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	t.Cleanup(cancelBrowser)
	return ctx
}

// checkPage evaluates each JavaScript expression in the current page and compares its string form.
func checkPage(browser context.Context, t *testing.T, name string, expectedByExpression map[string]string) {
	t.Helper()
	// The inline style applies only if its hash matches the policy.
	expectedByExpression[`getComputedStyle(document.body).maxWidth`] = "1240px"
	expectedByExpression[`performance.getEntriesByType("resource").filter(entry => entry.name != location.href).length`] = "0"
	expectedByExpression[`document.documentElement.scrollWidth <= innerWidth`] = "true"
	for expression, expected := range expectedByExpression {
		if actual, err := chromedp.Run(browser, chromedp.Evaluate[string]("String("+expression+")")); err != nil || actual != expected {
			t.Errorf("%s: %s is %q (error %v), expected %q", name, expression, actual, err, expected)
		}
	}
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(browser, chromedp.FullScreenshot(100))
		if err == nil {
			err = os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestPageInBrowser(t *testing.T) {
	browser := startBrowser(t)
	navigate := func(action chromedp.Action[chromedp.Void]) {
		t.Helper()
		if _, err := chromedp.RunResponse(browser, action); err != nil {
			t.Fatal(err)
		}
	}
	openPage := func(status *wqkvv1.ClusterStatus) {
		server := httptest.NewServer(NewHandler("n1", func(context.Context) (*wqkvv1.ClusterStatus, ShardFinder, error) {
			return status, findShardByLength, nil
		}))
		t.Cleanup(server.Close)
		navigate(chromedp.Navigate(server.URL + "/?paused"))
	}

	openPage(buildStatus(7))
	checkPage(browser, t, "small", map[string]string{
		`banner.textContent`:           "All 56 shards are serving. Nodes slow: n3.",
		`nodes.tBodies[0].rows.length`: "7",
		`[...nodes.rows[3].cells].map(cell => cell.textContent.trim())`:     "n3,c,slow,,800 ms,1.2 ms,?,48,0,0,0 B,?,round trip 800 ms",
		`[...reasons.tBodies[0].rows].map(row => row.cells[0].textContent)`: "48",
		`reasons.rows[1].cells[1].textContent`:                              "n3 is slow (slow network)",
		`document.querySelectorAll("script, #cells, #shards").length`:       "0",
	})
	navigate(chromedp.SendKeys(chromedp.CSS("input"), "a&b <i>\r"))
	checkPage(browser, t, "key", map[string]string{
		`document.querySelector("h2").innerText`:                             "Key a&b <i> belongs to shard 7, on these nodes",
		`[...nodes.tBodies[0].rows].map(row => row.cells[0].innerText)`:      "n1,n2,n3,n4,n5,n6",
		`[shards.tBodies[0].rows.length, shards.rows[1].cells[0].innerText]`: "1,7",
	})

	large := buildStatus(300)
	large.Nodes[298].Health, large.ShardsBelowMargin = "down", []uint32{297}
	openPage(large)
	checkPage(browser, t, "large", map[string]string{
		`document.querySelectorAll(".tile").length`:                        "300",
		`document.querySelectorAll(".tile.slow").length`:                   "43",
		`cells.getBoundingClientRect().height < 700`:                       "true",
		`[nodes.tBodies[0].rows.length, nodes.rows[1].cells[0].innerText]`: "20,n299",
		`[banner.className, shards.rows[1].cells[0].innerText]`:            "slow,297",
	})
	navigate(chromedp.Click(chromedp.CSS(".tile.slow")))
	checkPage(browser, t, "node", map[string]string{
		`shards.tBodies[0].rows.length`:           "48",
		`shards.querySelector(".zero").innerText`: "n3 0",
	})

	withMarkup := buildStatus(7)
	withMarkup.ClusterName, withMarkup.Nodes[0].Zone, withMarkup.Nodes[0].DiskError, withMarkup.Shards[0].Reason = markupText, markupText, markupText, markupText
	withMarkup.Events = []*wqkvv1.Event{{Kind: markupText, Detail: markupText, Reporters: []string{markupText}}}
	openPage(withMarkup)
	checkPage(browser, t, "markup", map[string]string{
		`document.images.length`:                 "0",
		`document.querySelector("h1").innerText`: markupText,
		`events.rows[1].cells[2].textContent`:    markupText,
		`nodes.rows[1].cells[1].textContent`:     markupText,
		`reasons.rows[2].cells[1].textContent`:   markupText,
	})
}
