package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	rejectedCommandPattern = regexp.MustCompile(`(?m)^(.*?) +# rejected: (\w+)$`)
	failingCommandPattern  = regexp.MustCompile(`(?m)^(.*?) +# exit code (\d)$`)
)

// readPageUntil returns the text of a page of the manual that precedes heading.
func readPageUntil(t *testing.T, name, heading string) string {
	page, err := os.ReadFile(filepath.Join("../../../docs", name))
	failOnError(t, err)
	text, _, ok := strings.Cut(string(page), heading)
	if !ok {
		t.Fatalf("%s has no heading %q", name, heading)
	}
	return text
}

func listCodeBlocks(text, language string) []string {
	var blocks []string
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(text, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// runShellBlocks requires that each command succeeds, unless its comment names a rejection or an exit code.
func runShellBlocks(t *testing.T, text string) {
	commands := strings.Join(listCodeBlocks(text, "sh"), "")
	commands = rejectedCommandPattern.ReplaceAllString(commands, `$1 2>&1 | grep "rejected: $2"`)
	commands = failingCommandPattern.ReplaceAllString(commands, `$1 && exit 1 || test $$? = $2`)
	script := "set -e\nwqkv() { \"$0\" \"$@\"; }\n" + commands
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, os.Args[0]).CombinedOutput()
	if err != nil {
		t.Fatalf("the page's commands failed with %v:\n%s", err, output)
	}
}

func TestCommandsOfPaymentsPageGiveItsResults(t *testing.T) {
	startTestCluster(t, 5)
	runShellBlocks(t, readPageUntil(t, "payments.md", "### Reconciliation"))
	for key, expected := range map[string]string{"alice": "29", "shop": "59", "fees": "2", "bank": "-90", "alice-eur": "9", "order-3": "5"} {
		expectValue(t, key, expected)
	}
	requireSubstring(t, runCommand(t, exitSuccess, "export", "--sum").stdout, "70 (balances 70, held 0, in transit 0)") // the converted key
}

func TestCommandsAndProgramOfCheckoutPageGiveItsResults(t *testing.T) {
	cluster := startTestCluster(t, 5)
	page := readPageUntil(t, "checkout.md", "## 8. The same in any language")
	runShellBlocks(t, page)

	// The long timeout is for a heavily loaded machine.
	config := `Timeout: time.Minute, Endpoints: []string{"` + cluster.ListEndpoints()[0] + `"}`
	source := strings.Replace(listCodeBlocks(page, "go")[0], `Endpoints: []string{"127.0.0.1:7400"}`, config, 1)
	requireSubstring(t, source, config)
	sourcePath := filepath.Join(t.TempDir(), "main.go")
	failOnError(t, os.WriteFile(sourcePath, []byte(source), 0o600))

	datesAndTrailingSpaces := regexp.MustCompile(`(?m)^\d{4}-\d\d-\d\d| +$`)
	expected := datesAndTrailingSpaces.ReplaceAllString(listCodeBlocks(page, "text")[0], "")
	// The second run is a resend, which must print the same and move no money.
	for range 2 {
		output, err := exec.CommandContext(t.Context(), "go", "run", sourcePath, "order-4").CombinedOutput()
		if err != nil || !strings.HasSuffix(datesAndTrailingSpaces.ReplaceAllString(string(output), ""), expected) {
			t.Fatalf("the page's program ended with %v and printed:\n%s\nexpected, without the dates:\n%s", err, output, expected)
		}
	}
	for key, expected := range map[string]string{"alice": "4000", "shop": "5880", "fees": "120", "bank": "-10000"} {
		expectValue(t, key, expected)
	}
}
