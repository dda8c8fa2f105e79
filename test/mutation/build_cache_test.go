package mutation

import (
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// baselineCache is the Go build cache that this package's builds share. It is removed when the tests end.
//
// A mutant recompiles every package that imports its file, and the go command would keep those
// archives for days: tens of gigabytes for one run of this package. So the user's cache is not used.
var baselineCache string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "wqkv-mutation-cache")
	if err != nil {
		log.Fatal(err)
	}
	baselineCache = directory
	m.Run()
	if err := os.RemoveAll(directory); err != nil {
		log.Fatal(err)
	}
}

// cloneBaselineCache returns a build cache of hard links to baselineCache's files, which is removed when t ends.
func cloneBaselineCache(t *testing.T) string {
	t.Helper()
	clone := t.TempDir()
	err := filepath.WalkDir(baselineCache, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		clonePath := filepath.Join(clone, strings.TrimPrefix(path, baselineCache))
		if entry.IsDir() {
			return os.MkdirAll(clonePath, 0o700)
		}
		return os.Link(path, clonePath)
	})
	if err != nil {
		t.Fatal(err)
	}
	return clone
}
