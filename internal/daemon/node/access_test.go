package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/network/security"
)

// A kind that a role may send, and that package grant has no rule for, could not be granted to anybody.
func TestGrantOfAllOperationsCoversEveryKindOfTheWriteRole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "grants.toml")
	requireNoError(t, os.WriteFile(path, []byte(`grant = [{name = "service", prefixes = [""], operations = ["all"]}]`), 0o600))
	file, err := grant.LoadFile(path, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	for kind := range command.KindCount {
		request := &command.Command{Kind: kind}
		err := file.GetPermit("service", security.RoleWrite).CheckCommand(request)
		if required := getRequiredAccess(1, request, nil); (err == nil) != (required <= AccessWrite) {
			t.Errorf("%s requires the %s role, and the check of the grants gave %v", kind, required, err)
		}
	}
}
