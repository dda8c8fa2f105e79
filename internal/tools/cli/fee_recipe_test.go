package cli

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func TestFeeRecipePaysBothOrNeither(t *testing.T) {
	page, err := os.ReadFile("../../../docs/payments.md")
	failOnError(t, err)
	recipe := string(regexp.MustCompile("(?s)### Fees.*?```sh\n(.*?)```").FindSubmatch(page)[1])
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: 5, Settings: &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 4}})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	t.Setenv("sent_at", time.Now().Format(time.RFC3339))
	for name, test := range map[string]struct{ faultBefore, fault, expected string }{
		"paid":             {"hold", "get fees", "48 50 2"},
		"no_fee_account":   {"hold", "delete fees --overwrite", "100 0 absent"},
		"fees_deleted":     {"capture", "delete fees --overwrite", "100 0 absent"},
		"merchant_deleted": {"capture", "delete merchant/7 --overwrite", "100 absent 0"},
		"fee_not_covered":  {"hold", "add account/1 -49 --idempotency-key fault", "51 0 0"},
		"fees_swept":       {"void", "transfer fees bank 2 --idempotency-key sweep", "100 absent -2"},
		"payment_voided":   {"capture", "void account/1 --idempotency-key order-1", "100 0 0"},
	} {
		keys := strings.NewReplacer("account/1", name+"/payer", "merchant/7", name+"/merchant", "fees", name+"/fees")
		script := `wqkv() { if [ "$1" = ` + test.faultBefore + ` ]; then "$0" ` + test.fault + ` >/dev/null 2>&1; fi; "$0" "$@"; }
			{ wqkv put account/1 100 && wqkv put merchant/7 0 && wqkv put fees 0; } >&2
			for run in first repeat; do
				{ ` + recipe + ` } >&2
				echo $(for key in account/1 merchant/7 fees; do { wqkv get $key || echo value: absent; } | sed -n "s/^value://p"; done)
			done`
		if name == "fees_swept" {
			script = strings.Replace(script, "put merchant/7", "put bank", 1)
		}
		process := exec.CommandContext(t.Context(), "sh", "-c", keys.Replace(script), os.Args[0])
		var log strings.Builder
		process.Stderr = &log
		if output, err := process.Output(); err != nil || string(output) != strings.Repeat(test.expected+"\n", 2) {
			t.Errorf("%s: the balances after each run are %q with the error %v, expected %q\n%s", name, output, err, test.expected, &log)
		}
	}
}
