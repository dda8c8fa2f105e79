package server

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDataDirectoryOnTmpfsRequiresItsFlag(t *testing.T) {
	parent, err := os.MkdirTemp("/dev/shm", "wqkv-test-")
	requireNoError(t, err)
	defer os.RemoveAll(parent)
	config := buildTestConfig(t, "n1")
	config.DataDirectory, config.AllowVolatileStorage = filepath.Join(parent, "absent", "n1"), false
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Run(ctx, config); !errors.Is(err, ErrInvalidConfig) || !strings.Contains(err.Error(), "tmpfs") {
		t.Errorf("Run returned %v, expected a refusal that names tmpfs", err)
	}
	config.AllowVolatileStorage = true
	requireNoError(t, Run(ctx, config))
}
