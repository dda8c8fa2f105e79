package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// splitInShell returns the arguments that a shell makes of text.
func splitInShell(t *testing.T, text string) []string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "sh", "-c", `printf '%s\0' `+text).Output()
	failOnError(t, err)
	return strings.Split(strings.TrimSuffix(string(output), "\x00"), "\x00")
}

// runWithClosedOutput runs wqkv as a process whose standard output has no reader, and returns its last line of stderr.
func runWithClosedOutput(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	reader, writer, err := os.Pipe()
	failOnError(t, err)
	defer writer.Close()
	failOnError(t, reader.Close())
	var stderr strings.Builder
	process := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	process.Stdout, process.Stderr = writer, &stderr
	if err := process.Run(); process.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("wqkv %q ended with %v, expected exit code %d: %s", arguments, err, expectedExitCode, &stderr)
	}
	lines := slices.Collect(strings.Lines(stderr.String()))
	return lines[len(lines)-1]
}

func TestRepeatWithPrintedIdentityAppliesOnce(t *testing.T) {
	startTestCluster(t, 5)
	for _, idempotencyKey := range []string{"", "plain", "tip-$5", "$(echo a)", "`echo a`", `it's "a" \n`, " a  b ", "--json", "~", "#1!", "*", "é€"} {
		arguments := []string{"add", "account/" + idempotencyKey, "5", "--create"}
		first := arguments
		if idempotencyKey != "" {
			first = append(slices.Clone(arguments), "--idempotency-key="+idempotencyKey)
		}
		_, flag, _ := strings.Cut(runWithClosedOutput(t, exitUnknown, first...), "`wqkv resolve`, with ")
		if result := runJSONCommand[jsonWriteResult](t, exitSuccess, append(arguments, splitInShell(t, flag)...)...); *result.Balance != 5 {
			t.Errorf("the balance is %d after a repeat with %s, expected 5", *result.Balance, flag)
		}
	}
	for _, idempotencyKey := range []string{"a\n", "a\tb", "\x1b[2J", "a\u00a0b", "\xff"} {
		advice := runWithClosedOutput(t, exitUnknown, "add", "other", "5", "--create", "--idempotency-key="+idempotencyKey)
		requireSubstring(t, advice, "with the same idempotency key\n")
	}
}

func TestPrintedCertificateFlagsSurviveTheShell(t *testing.T) {
	output := runCommand(t, exitSuccess, "certs", "--dir", filepath.Join(t.TempDir(), "my $certs"), "--client", "app=write").stdout
	arguments := splitInShell(t, output[strings.LastIndex(output, "--tls-ca"):])
	if len(arguments) != 6 {
		t.Fatalf("the shell reads %q, expected 3 flags with values", arguments)
	}
	for flag := range slices.Chunk(arguments, 2) {
		_, err := os.Stat(flag[1])
		failOnError(t, err)
	}
}

// hookWriter calls hook before every write.
type hookWriter struct {
	output bytes.Buffer
	hook   func()
}

func (w *hookWriter) Write(data []byte) (int, error) {
	w.hook()
	return w.output.Write(data)
}

func TestScanThatFailsAfterAPagePrintsOneJSONObject(t *testing.T) {
	cluster := startTestCluster(t, 5)
	rows := []byte("key,balance\n")
	for index := range 2 * client.MaxScanLimit {
		rows = fmt.Appendf(rows, "account/%d,1\n", index)
	}
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, string(rows)))...)
	stdout := &hookWriter{hook: sync.OnceFunc(func() { failOnError(t, cluster.Stop()) })}
	exitCode := Run(t.Context(), []string{"scan", "--limit=0", "--json", "--timeout=5s"}, nil, stdout, t.Output())
	var report struct {
		Entries       []jsonEntry
		Cursor, Error string
	}
	failOnError(t, json.Unmarshal(stdout.output.Bytes(), &report))
	if exitCode != exitUnavailable || len(report.Entries) == 0 || report.Cursor == "" || report.Error != "unavailable" {
		t.Errorf("scan exited with %d after %d entries, cursor %q and error %q; expected a page, its cursor and unavailable", exitCode, len(report.Entries), report.Cursor, report.Error)
	}
}

func TestJSONErrorOfEveryWriteHasItsIdentity(t *testing.T) {
	endpoint, requestID := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t)), client.NewRequestID().String()
	for _, write := range []string{"put a 1", "add a 1", "delete a --overwrite", "transfer a b 1", "hold a b 1 --hold-timeout=1h", "capture a --all", "void a"} {
		for _, test := range []struct{ flag, field, expected string }{
			{"--request-id=" + requestID, "request_id", requestID},
			{"--idempotency-key=order $1", "idempotency_key", "order $1"},
			{"--idempotency-key=\xff", "idempotency_key_base64", "/w=="},
		} {
			report := runJSONCommand[map[string]string](t, exitUnavailable, append(strings.Fields(write), test.flag, "--endpoints", endpoint, "--timeout=50ms")...)
			if report[test.field] != test.expected {
				t.Errorf("%s printed %q, expected %s %q", write, report, test.field, test.expected)
			}
		}
	}
}
