package cluster

import (
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildCheckout builds the working tree at repositoryRoot into outputDirectory, and returns the binary's path.
func BuildCheckout(repositoryRoot, outputDirectory string) (string, error) {
	binary := filepath.Join(outputDirectory, "wqkv")
	return binary, runBuildCommands([]string{"go", "build", "-C", repositoryRoot, "-o", binary, "./cmd/wqkv"})
}

// BuildRelease is BuildCheckout for a commit of the git history.
func BuildRelease(repositoryRoot, commit, outputDirectory string) (string, error) {
	binary := filepath.Join(outputDirectory, "wqkv-"+commit)
	source := binary + "-source"
	archive := binary + ".tar"
	// These flags are those of the other tests that build a release, so all share the build cache.
	return binary, runBuildCommands(
		[]string{"git", "-C", repositoryRoot, "archive", "--prefix", filepath.Base(source) + "/", "-o", archive, commit},
		[]string{"tar", "-xf", archive, "-C", outputDirectory},
		[]string{"env", "CGO_ENABLED=0", "go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", binary, "./cmd/wqkv"})
}

func runBuildCommands(commands ...[]string) error {
	for _, command := range commands {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%v, which must run in test/independent: %w: %s", command, err, output)
		}
	}
	return nil
}
