package test

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// waitForMatches waits until the text from getText matches every pattern.
func (c *testCluster) waitForMatches(getText func() string, patterns ...string) {
	c.t.Helper()
	c.waitUntil(func(context.Context) error {
		text := getText()
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(text) {
				return fmt.Errorf("no match for %s in:\n%s", pattern, text)
			}
		}
		return nil
	})
}

func TestDeadNodeLeavesSummarizedEvents(t *testing.T) {
	c, config := prepareCluster(t, 7, 6)
	config.Settings.ShardCount = 400
	c.startNodes(config)
	requireNoError(t, c.KillNodes(c.Nodes[6]))

	c.waitForMatches(func() string { return c.waitForCommand("status", "--events") },
		`n7 .* down .* faulty for \d+s`, `node_faulty +n7 is down`, `leader_elected +n7 `, `votes_changed +n7 is down .* \d{3} times`)
	c.waitForMatches(func() string { return c.getPage("/") }, `Nodes down: n7`, `votes changed</span>\s*<td class="text">n7 is down`)
	// A node that a loaded machine has made slow leads nothing, and so changes no votes.
	logs := make([]string, 6)
	c.waitForMatches(func() string {
		for index := range logs {
			content, err := os.ReadFile(c.Nodes[index].LogFile)
			requireNoError(t, err)
			logs[index] = string(content)
		}
		return strings.Join(logs, "")
	}, `WARN msg=event node=n1 kind=node_faulty detail="n7 is down`, `kind=votes_changed detail="n7 is down.* count=\d\d`)
	for _, log := range logs {
		if count := strings.Count(log, `kind=votes_changed detail="n7 is down`); count > 15 {
			t.Errorf("a log has %d lines on the votes of n7, expected a few summaries:\n%s", count, log)
		}
	}
}

// Equal slowness makes no node slow, so no verdict reports it.
func TestPageWarnsWhenEveryWriteIsSlow(t *testing.T) {
	c := startCluster(t, 5, 5)
	requireNoError(t, c.SetFault(t.Context(), &wqkvv1.SetFaultRequest{DiskDelay: durationpb.New(450 * time.Millisecond)}, c.Nodes...))
	c.waitForMatches(func() string {
		c.writeData(dataSet{"key", 16, 10})
		return c.getPage("/")
	}, `id="banner" class="slow">.*Writes are slow: mean \d{3}`)
}
