package server

import (
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/network/security"
)

// sumMetric adds the samples on nodes whose name and labels start with prefix.
func sumMetric(t *testing.T, nodes []*testNode, prefix string) (sum float64) {
	for _, node := range nodes {
		_, exposition := node.sendHTTP(t, "/metrics", "", nil)
		for line := range strings.SplitSeq(exposition, "\n") {
			if strings.HasPrefix(line, prefix) {
				value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
				requireNoError(t, err)
				sum += value
			}
		}
	}
	return sum
}

// deploy/alerts_test.yml shows that the alert fires on this series.
func TestRequestMetricCountsPayments(t *testing.T) {
	t.Parallel()
	nodes := initCluster(t, startNodes(t, 5))
	putKeys(t, nodes[0], 4)
	mustCall(t, nodes[0].kv.Transfer, &wqkvv1.TransferRequest{From: "account/3", To: "account/0", Amount: 1, RequestId: newRequestID()})
	if sum := sumMetric(t, nodes, `wqkv_requests_total{kind="transfer",status="ok"}`); sum < 1 {
		t.Errorf("the nodes count %v applied transfers, expected at least 1", sum)
	}
	_, exposition := nodes[0].sendHTTP(t, "/metrics", "", nil)
	for _, kind := range []string{"transfer", "capture", "void", "credit", "prepare", "resolve", "lookup", "list_changes", "read_feed", "create_account"} {
		if series := `wqkv_requests_total{kind="` + kind + `",status="unavailable"}`; !strings.Contains(exposition, series) {
			t.Errorf("/metrics lacks %s", series)
		}
	}
}

func TestMetricsFollowTheCluster(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	nodes := startTLSCluster(t, directory, adminTLS)
	const keyCount = 20
	putKeys(t, nodes[0], keyCount)

	for prefix, minimum := range map[string]float64{
		`wqkv_requests_total{kind="put",status="ok"}`:        keyCount,
		`wqkv_request_duration_seconds_count{class="write"}`: keyCount,
		"wqkv_flush_duration_seconds_count":                  keyCount,
		"wqkv_certificate_expiry_timestamp_seconds":          float64(len(nodes)) * float64(time.Now().AddDate(0, 11, 0).Unix()),
	} {
		if sum := sumMetric(t, nodes, prefix); sum < minimum {
			t.Errorf("%s sums to %v, expected at least %v", prefix, sum, minimum)
		}
	}
	waitUntil(t, "metrics show every key on every replica, and every shard serving", func() bool {
		return sumMetric(t, nodes, "wqkv_keys ") == float64(len(nodes)*keyCount) && sumMetric(t, nodes, "wqkv_shards_serving ") == testShardCount+1
	})
	checkMetricNames(t, nodes[0])

	anonymousTLS := adminTLS.Clone()
	anonymousTLS.GetClientCertificate = nil
	for _, path := range []string{"/metrics", "/"} {
		if statusCode, _ := connectNode(t, nodes[0].config, anonymousTLS).sendHTTP(t, path, "", nil); statusCode != http.StatusUnauthorized {
			t.Errorf("%s without a certificate returned %d, expected 401", path, statusCode)
		}
	}

	waitForStatus(t, nodes[0], "no shard is below its margin", func(status *wqkvv1.ClusterStatus) bool { return len(status.ShardsBelowMargin) == 0 })
	nodes[3].stop()
	nodes[4].stop()
	waitUntil(t, "metrics show two nodes down and every shard below its margin", func() bool {
		return sumMetric(t, nodes[:3], `wqkv_peer_health{peer="n5"}`) == 3*2 && sumMetric(t, nodes[:3], "wqkv_shards_below_margin ") == testShardCount+1
	})
	if statusCode, page := nodes[0].sendHTTP(t, "/", "", nil); statusCode != http.StatusOK || !strings.Contains(page, `class="badge down"`) {
		t.Errorf("the status page returned %d, expected a node that is down:\n%s", statusCode, page)
	}
}

// checkMetricNames compares the exposition with the files that name metrics.
func checkMetricNames(t *testing.T, node *testNode) {
	_, exposition := node.sendHTTP(t, "/metrics", "", nil)
	if problems, err := promlint.New(strings.NewReader(exposition)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("promlint returned %v, error %v", problems, err)
	}
	const manualPath = "../../../docs/monitoring.md"
	for _, path := range []string{"../../../deploy/alerts.yml", "../../../deploy/grafana-dashboard.json", manualPath} {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		names := regexp.MustCompile(`\bwqkv_[a-z_]+`).FindAllString(string(content), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exposition) {
				t.Errorf("%s names %s, which /metrics lacks", path, name)
			}
		}
		for _, match := range regexp.MustCompile(`# TYPE (wqkv_\w+)`).FindAllStringSubmatch(exposition, -1) {
			if path == manualPath && !strings.Contains(string(content), "`"+match[1]+"`") {
				t.Errorf("%s does not describe %s", path, match[1])
			}
		}
	}
}

func TestMonitoringBeforeInit(t *testing.T) {
	node := startNodes(t, 1)[0]
	if statusCode, exposition := node.sendHTTP(t, "/metrics", "", nil); statusCode != http.StatusOK || !strings.Contains(exposition, "\nwqkv_map_version 0\n") {
		t.Errorf("/metrics returned %d, expected map version 0:\n%s", statusCode, exposition)
	}
	if statusCode, page := node.sendHTTP(t, "/", "", nil); statusCode != http.StatusServiceUnavailable || !strings.Contains(page, "wqkv init") {
		t.Errorf("the status page returned %d, expected 503 and the init command:\n%s", statusCode, page)
	}
}

func TestHotKeysNeedTheReadRole(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	nodes := startTLSCluster(t, directory, adminTLS)
	for _, role := range []security.Role{security.RoleMonitor, security.RoleRead} {
		_, callerTLS := issueCredential(t, directory, role.String(), role)
		caller := connectNode(t, nodes[0].config, callerTLS)
		waitUntil(t, "every view shows the shard, and the key exactly to the read role", func() bool {
			mustCall(t, nodes[0].kv.Put, buildOverwrite("secret-key", "value"))
			cluster := mustCall(t, caller.admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{IncludeHotKeys: true})
			_, page := caller.sendHTTP(t, "/", "", nil)
			var byNode string
			for _, node := range nodes {
				byNode += mustCall(t, caller.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{Node: node.config.Name, IncludeHotKeys: true}).String()
			}
			isComplete := len(cluster.HotShards) > 0 && strings.Contains(page, `id="hot-shards"`) && strings.Contains(byNode, "hot_shards")
			for _, view := range []string{cluster.String(), page, byNode} {
				hasKey := strings.Contains(view, "secret-key")
				if hasKey && role == security.RoleMonitor {
					t.Fatalf("the role monitor sees a key in %s", view)
				}
				isComplete = isComplete && hasKey == (role == security.RoleRead)
			}
			return isComplete
		})
	}
}
