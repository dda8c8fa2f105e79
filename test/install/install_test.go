// Package install runs the commands of docs/install.md on the last commit, and checks the release archive.
package install

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// documentedURL is the placeholder in the docs. The tests' git configuration redirects it to this repository.
const documentedURL = "https://git.example.com/payments/wqkv"

const clientProgram = `package main

import "bunting.example/wqkv/client"

func main() { println(client.MaxKeyBytes) }
`

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getRepositoryRoot(t *testing.T) string {
	root, err := filepath.Abs("../..")
	requireNoError(t, err)
	return root
}

// runScript returns the output of a bash script. The settings of release.sh let all builds share one cache.
func runScript(t *testing.T, directory, script string, variables ...string) string {
	t.Helper()
	process := exec.CommandContext(t.Context(), "bash", "-euc", script)
	process.Dir = directory
	process.Env = append(append(os.Environ(), "CGO_ENABLED=0", "GOFLAGS=-trimpath -modcacherw -buildvcs=false", "GOPRIVATE=bunting.example"), variables...)
	output, err := process.CombinedOutput()
	if err != nil {
		t.Fatalf("%s\nfailed with %v:\n%s", script, err, output)
	}
	return strings.TrimSpace(string(output))
}

// readDocumentedScript returns the first code block below a heading of docs/install.md.
func readDocumentedScript(t *testing.T, heading string) string {
	page, err := os.ReadFile("../../docs/install.md")
	requireNoError(t, err)
	match := regexp.MustCompile("(?s)## " + heading + "\n.*?```sh\n(.*?)```").FindSubmatch(page)
	if match == nil {
		t.Fatalf("docs/install.md has no commands under %q", heading)
	}
	return string(match[1])
}

// redirectGit returns the variables with which git reaches this repository at documentedURL. The go command tries no other scheme for it.
func redirectGit(t *testing.T) []string {
	path := filepath.Join(t.TempDir(), "gitconfig")
	config := fmt.Sprintf("[url %q]\ninsteadOf = %s\ninsteadOf = %[2]s.git\n[safe]\ndirectory = *\n", "file://"+getRepositoryRoot(t), documentedURL)
	requireNoError(t, os.WriteFile(path, []byte(config), 0o600))
	return []string{"GIT_CONFIG_GLOBAL=" + path, "GIT_ALLOW_PROTOCOL=file:https"}
}

// buildClientModule runs the commands under heading in a new module in parentDirectory.
func buildClientModule(t *testing.T, parentDirectory, heading string, variables ...string) {
	directory := filepath.Join(parentDirectory, "application")
	requireNoError(t, os.Mkdir(directory, 0o700))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(clientProgram), 0o600))
	runScript(t, directory, "go mod init application\n"+readDocumentedScript(t, heading), variables...)
	if output := runScript(t, directory, "./application"); output != "512" {
		t.Errorf("the program printed %q, expected the client's MaxKeyBytes", output)
	}
}

func TestBinaryInstallsFromGitURL(t *testing.T) {
	binaryDirectory := t.TempDir()
	variables := append(redirectGit(t), "GOBIN="+binaryDirectory, "PATH="+binaryDirectory+":"+os.Getenv("PATH"))
	runScript(t, t.TempDir(), readDocumentedScript(t, "The binary from a git URL"), variables...)
	if output := runScript(t, binaryDirectory, "./wqkv version"); !strings.HasPrefix(output, "wqkv ") {
		t.Errorf("the installed binary printed %q, expected its version", output)
	}
}

func TestSeparateModuleGetsClientFromGitURL(t *testing.T) {
	// A module cache of its own keeps the placeholder out of the user's, which supplies the dependencies.
	proxies := runScript(t, ".", `echo "file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)"`)
	buildClientModule(t, t.TempDir(), "The Go client from a git URL", append(redirectGit(t), "GOMODCACHE="+t.TempDir(), "GOPROXY="+proxies)...)
}

func TestReleaseArchiveIsSelfContained(t *testing.T) {
	directory := t.TempDir()
	root := filepath.Join(directory, "wqkv")
	runScript(t, directory, `"$REPOSITORY/scripts/release.sh" v0.0.1 . && sha256sum -c ./*.sha256 && mkdir wqkv && tar -xzf ./*.tar.gz -C wqkv --strip-components 1`,
		"REPOSITORY="+getRepositoryRoot(t))
	if output := runScript(t, root, "./wqkv version"); !strings.HasPrefix(output, "wqkv v0.0.1 ") {
		t.Errorf("the binary printed %q, expected version v0.0.1", output)
	}
	runScript(t, root, "go build -C examples/wallet -o /dev/null .")
	buildClientModule(t, directory, "The Go client from a directory")
	deadLinks, linkCount := findDeadLinks(t, os.DirFS(root))
	if len(deadLinks) > 0 || linkCount == 0 {
		t.Errorf("%d of %d links are dead:\n%s", len(deadLinks), linkCount, strings.Join(deadLinks, "\n"))
	}
}
