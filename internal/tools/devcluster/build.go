package devcluster

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildBinary compiles wqkv into outputDirectory, as seen from the module that contains moduleDirectory.
func BuildBinary(ctx context.Context, moduleDirectory, outputDirectory string) (string, error) {
	path, err := filepath.Abs(filepath.Join(outputDirectory, "wqkv"))
	if err != nil {
		return "", err
	}
	output, err := exec.CommandContext(ctx, "go", "build", "-C", moduleDirectory, "-o", path, "bunting.example/wqkv/cmd/wqkv").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build wqkv: %w\n%s", err, output)
	}
	return path, nil
}
