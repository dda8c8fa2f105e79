package backup

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBackupUnderUnreadableParent(t *testing.T) {
	parent := t.TempDir()
	requireNoError(t, os.Chmod(parent, 0o311))
	defer func() { requireNoError(t, os.Chmod(parent, 0o700)) }()
	// Without capabilities, the mode binds root too. The thread stays locked, so it ends with the test.
	runtime.LockOSThread()
	var capabilities [2]unix.CapUserData
	requireNoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
	_, err := os.ReadDir(parent)
	requireErrorText(t, err, "permission denied")

	output, err := claimDirectory(filepath.Join(parent, "backup"))
	requireNoError(t, err)
	requireNoError(t, output.commitManifest(&Manifest{}))
	output.releaseClaim()
	openBackup(t, output.path)
}
