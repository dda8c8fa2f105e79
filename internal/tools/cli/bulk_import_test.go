package cli

import (
	"errors"
	"os"
	"testing"

	"bunting.example/wqkv/internal/tools/importfile"
)

func TestGrowingFileIsRefused(t *testing.T) {
	path := writeImportFile(t, "account,balance\na,12")
	file, sizeBytes, err := openImportFile(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := errors.Join(checkFileSize(file, sizeBytes), os.WriteFile(path, []byte("account,balance\na,1250\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := checkFileSize(file, sizeBytes); !errors.Is(err, importfile.ErrFileChanged) {
		t.Errorf("the error is %v, expected %v", err, importfile.ErrFileChanged)
	}
}

func TestImportWithoutControlTotalsIsRefused(t *testing.T) {
	startTestCluster(t, 5)
	const content = "account,balance\nalice,10\nbob,20\n"
	totals := []string{"--expect-rows=2", "--expect-sum=30"}
	for _, test := range []struct {
		content, expected string
		flags             []string
	}{
		{content, "needs --expect-rows and --expect-sum", nil},
		{content, "needs --expect-rows and --expect-sum", totals[:1]},
		{content, "needs --expect-rows and --expect-sum", totals[1:]},
		{content[:len(content)-2], "the sum 12, but --expect-sum is 30", totals},
		{content + "everyone,30\n", "3 rows with the sum 60", totals},
		{"key,value\nalice,30\nbob,12O0\n", "--allow-text", totals},
	} {
		arguments := append([]string{"import", writeImportFile(t, test.content)}, test.flags...)
		requireSubstring(t, runCommand(t, exitUsage, arguments...).stderr, test.expected)
		runCommand(t, exitRejected, "get", "alice")
	}
}
