package grant

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/network/security"
)

const windowsContent = "\ufeff[[grant]]\r\nname = \"checkout\" # a comment\r\nprefixes = [\"account/\"]\r\noperations = [\"read\", \"transfer\"]"

func TestTruncatedFileKeepsTheGrantsAndLogsEachErrorOnce(t *testing.T) {
	file, err := loadContent(t, windowsContent+"\r\n")
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	file.logger = slog.New(slog.NewTextHandler(&log, nil))
	permit := file.GetPermit("checkout", security.RoleWrite)
	for size := range len(windowsContent) {
		content := windowsContent[:size]
		if err := os.WriteFile(file.path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		file.pollFile()
		logBytes := log.Len()
		file.pollFile()
		if !file.GetStats().IsInvalid || !permit.Allows(Read|TransferFrom, "account/1") || permit.Allows(Read, "a") || log.Len() != logBytes {
			t.Fatalf("%q gave %+v and the log %q, expected an invalid file, the previous grants and no repeated error", content, file.GetStats(), &log)
		}
	}
	for _, expected := range []string{"no [[grant]]", "line 2", "line 3", "line 4", "each need an element"} {
		if !strings.Contains(log.String(), expected) {
			t.Errorf("the log is %q, expected an error with %q", &log, expected)
		}
	}
}
