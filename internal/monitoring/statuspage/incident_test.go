package statuspage

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
)

func findShardByLength(key string) (uint32, error) { return uint32(len(key)), nil }

// buildIncident returns a cluster in which n3 is slow and n10 has recovered. Both were first found down.
func buildIncident() *wqkvv1.ClusterStatus {
	status := buildStatus(10)
	status.Nodes[9].Health, status.Nodes[9].Cause, status.Nodes[9].RoundTripMs = "healthy", "", 0.4
	for _, shard := range status.Shards {
		shard.Reason = strings.Replace(shard.Reason, "is slow (slow network)", "is down (no frames received)", 1)
	}
	status.Events = []*wqkvv1.Event{
		{Kind: "node_faulty", Node: "n3", Detail: "n3 is down (no frames received)", Count: 1, Reporters: []string{"n2"}},
		{Kind: "leader_elected", Detail: "event of shard 2", Count: 1, Shards: []uint32{2}, Reporters: []string{"n4"}},
		{Kind: "leader_elected", Node: "n3", Detail: "event of shard 3", Count: 1, Shards: []uint32{3}, Reporters: []string{"n4"}},
		{Kind: "votes_changed", Detail: "event of many shards", Count: 40, Shards: []uint32{11, 12, 13, 14, 15, 16, 17, 18}, Reporters: []string{"n4"}},
	}
	return status
}

func buildOutage(shards ...uint32) *wqkvv1.ClusterStatus {
	status := buildStatus(7)
	status.ShardsNotServing = shards
	for _, shard := range shards {
		status.Shards[shard].Serving = false
	}
	return status
}

// renderPage serves statuses in turn, and repeats the last.
func renderPage(query string, statuses ...*wqkvv1.ClusterStatus) string {
	recorder, callCount := httptest.NewRecorder(), 0
	NewHandler("n1", func(context.Context) (*wqkvv1.ClusterStatus, ShardFinder, error) {
		callCount++
		return statuses[min(callCount, len(statuses))-1], findShardByLength, nil
	}).ServeHTTP(recorder, httptest.NewRequest("GET", "/?"+query, nil))
	return recorder.Body.String()
}

func TestPageContent(t *testing.T) {
	for name, testCase := range map[string]struct {
		page                 string
		expected, unexpected []string
	}{
		"recorded verdicts": {renderPage("", buildIncident()),
			[]string{"n3 was unresponsive (no frames received), and is slow now", "no vote in 48 of 48 shards: n10 was unresponsive (no frames received), and is healthy now"}, []string{"is down"}},
		"events of a key": {renderPage("key=ab", buildIncident()),
			[]string{"event of shard 2", "node faulty", "1 more events list only"}, []string{"event of shard 3", "event of many", "white space"}},
		"spaces around a key": {renderPage("key=+ab+", buildIncident()), []string{"&#34; ab &#34;</span> belongs to shard 4", "white space"}, nil},
		"invalid shard":       {renderPage("shard=80", buildIncident()), []string{"expected 0 to 79"}, nil},
		"read-only cluster":   {renderPage("", &wqkvv1.ClusterStatus{ReadOnly: true}), []string{`"banner" class="down">Writes are refused`}, nil},
		"finished takeover":   {renderPage("", buildOutage(4), buildOutage()), []string{"All 56 shards are serving"}, []string{`"banner" class="down"`}},
		"another takeover":    {renderPage("", buildOutage(4), buildOutage(5)), []string{"changing their leader: 1 of 56"}, []string{`class="down"`, "badge down"}},
		"outage":              {renderPage("", buildOutage(4), buildOutage(4, 5)), []string{`"banner" class="down">Shards not serving: 2`, "badge down"}, nil},
	} {
		for _, text := range testCase.expected {
			if !strings.Contains(testCase.page, text) {
				t.Errorf("%s: the page lacks %q", name, text)
			}
		}
		for _, text := range testCase.unexpected {
			if strings.Contains(testCase.page, text) {
				t.Errorf("%s: the page contains %q", name, text)
			}
		}
	}
}

func TestIncidentInBrowser(t *testing.T) {
	browser := startBrowser(t)
	var current atomic.Pointer[wqkvv1.ClusterStatus]
	current.Store(buildIncident())
	server := httptest.NewServer(NewHandler("n1", func(context.Context) (*wqkvv1.ClusterStatus, ShardFinder, error) {
		return current.Load(), findShardByLength, nil
	}))
	defer server.Close()
	runActions := func(actions ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		for _, action := range actions {
			if _, err := chromedp.Run(browser, action); err != nil {
				t.Fatal(err)
			}
		}
	}
	runActions(chromedp.EmulateViewport(360, 740))
	for name, query := range map[string]string{"phone": "", "phone-key": "&key=+a", "phone-node": "&node=n3"} {
		runActions(chromedp.Navigate(server.URL + "/?paused" + query))
		checkPage(browser, t, name, map[string]string{
			`[...document.querySelectorAll("td")].filter(cell => cell.getBoundingClientRect().right > innerWidth).length`: "0",
			`nodes.innerText.includes("round trip 800 ms")`:                                                               "true",
		})
	}

	runActions(chromedp.EmulateViewport(1280, 900), chromedp.Navigate(server.URL+"/?paused"))
	if _, err := chromedp.RunResponse(browser, chromedp.Click(chromedp.CSS("#reload"))); err != nil {
		t.Fatal(err)
	}
	runActions(chromedp.SendKeys(chromedp.CSS("input"), "acc"))
	current.Store(buildOutage(4))
	runActions(chromedp.WaitVisible(chromedp.CSS("#banner.down")))
	checkPage(browser, t, "typing", map[string]string{`document.activeElement.value`: "acc", `banner.innerText.startsWith("Shards not serving: 1")`: "true"})
	server.Close()
	runActions(chromedp.WaitVisible(chromedp.CSS(".stale")))
	checkPage(browser, t, "stale", map[string]string{`[banner.className, banner.innerText.includes("out of date")]`: "down,true"})
}

func TestRefreshKeepsFocusAndSelectionAndNoticesPausedNode(t *testing.T) {
	browser := startBrowser(t)
	var keyCount atomic.Uint64
	var isPaused atomic.Bool
	page := NewHandler("n1", func(context.Context) (*wqkvv1.ClusterStatus, ShardFinder, error) {
		status := buildIncident()
		status.KeyCount = keyCount.Load()
		status.HotKeys = []*wqkvv1.RequestRate{{Key: markupText, Shard: 3, WritesPerSecond: 1200}}
		status.HotShards = []*wqkvv1.RequestRate{{Shard: 3, WritesPerSecond: 1300}}
		return status, findShardByLength, nil
	})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Only the probe is held, so that the timeout of a refresh cannot be what raises the notice.
		if isPaused.Load() && request.Method == http.MethodHead {
			<-request.Context().Done()
		}
		page.ServeHTTP(writer, request)
	}))
	defer server.Close()
	defer server.CloseClientConnections()
	waitForExpression := func(expression string) {
		t.Helper()
		for {
			isTrue, err := chromedp.Run(browser, chromedp.Evaluate[bool]("Boolean(("+expression+"))"))
			if isTrue {
				return
			}
			if !timeutil.Sleep(browser, 50*time.Millisecond) {
				t.Fatalf("%s stayed false, with error %v", expression, err)
			}
		}
	}
	if _, err := chromedp.Run(browser, chromedp.Navigate(server.URL)); err != nil {
		t.Fatal(err)
	}
	waitForExpression(`nodes.querySelector("a").focus(), getSelection().selectAllChildren(nodes.rows[3].cells[0]), true`)
	keyCount.Store(7)
	waitForExpression(`document.getElementById("keys").innerText == "7"`)
	checkPage(browser, t, "refreshed", map[string]string{
		`[document.activeElement.innerText, getSelection()]`: "n1,n3", `document.images.length`: "0",
		`[...document.getElementById("hot-keys").rows[1].cells].map(cell => cell.innerText)`: markupText + ",3,0,1,200,0",
	})
	waitForExpression(`document.querySelector("#hot-shards a").click(), true`)
	waitForExpression(`document.querySelector("h2")?.innerText == "Shard 3 is on these nodes"`)
	isPaused.Store(true)
	waitForExpression(`banner.className == "down" && banner.innerText.includes("out of date")`)
	isPaused.Store(false)
	waitForExpression(`banner.className == "slow" && !document.querySelector(".stale")`)
}
