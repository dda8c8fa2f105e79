package resends

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// findIntactCopies returns the paths of the good copies of each archive file, in a random order, by the file's base name.
func (c *testCluster) findIntactCopies() map[string][]string {
	copiesByName := map[string][]string{}
	for _, node := range c.ListMembers() {
		paths, err := node.ListArchiveFiles()
		requireNoError(c.t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err == nil && strings.HasSuffix(path, fmt.Sprintf("-%x", sha256.Sum256(content))) {
				copiesByName[filepath.Base(path)] = append(copiesByName[filepath.Base(path)], path)
			}
		}
	}
	for _, paths := range copiesByName {
		rand.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	}
	return copiesByName
}

// waitForIdleArchive waits until each file has one copy per replica, and none has changed for two seconds.
func (c *testCluster) waitForIdleArchive() {
	c.t.Helper()
	var previousNames []string
	changedAt := time.Now()
	c.waitUntil(func() error {
		copiesByName := c.findIntactCopies()
		for name, paths := range copiesByName {
			if len(paths) != c.ReplicaCount {
				changedAt = time.Now()
				return fmt.Errorf("file %s has the copies %q, expected %d", name, paths, c.ReplicaCount)
			}
		}
		names := slices.Sorted(maps.Keys(copiesByName))
		if !slices.Equal(names, previousNames) {
			previousNames = names
			changedAt = time.Now()
		}
		if time.Since(changedAt) < 2*time.Second {
			return errors.New("the archive files keep changing")
		}
		return nil
	})
}

// keepOneCopyOfEachFile damages the others. A copy whose content no longer has its name's hash counts as none.
func (c *testCluster) keepOneCopyOfEachFile() {
	c.t.Helper()
	copiesByName := c.findIntactCopies()
	if len(copiesByName) < c.ShardCount {
		c.t.Fatalf("the nodes have %d archive files, expected at least one per shard", len(copiesByName))
	}
	for _, paths := range copiesByName {
		for _, path := range paths[1:] {
			c.damageFile(path)
		}
	}
}

// loseLargestFiles removes all copies of each shard's largest file.
func (c *testCluster) loseLargestFiles() {
	c.t.Helper()
	largestByShard := map[string]os.FileInfo{}
	copiesByName := c.findIntactCopies()
	for name, paths := range copiesByName {
		info, err := os.Stat(paths[0])
		requireNoError(c.t, err)
		shard, _, _ := strings.Cut(name, "-")
		if largestByShard[shard] == nil || info.Size() > largestByShard[shard].Size() {
			largestByShard[shard] = info
		}
	}
	for _, info := range largestByShard {
		for _, path := range copiesByName[info.Name()] {
			requireNoError(c.t, os.Remove(path))
		}
	}
}

// damageFile removes, truncates or overwrites a file, unless its node has just deleted it.
func (c *testCluster) damageFile(path string) {
	c.t.Helper()
	content, err := os.ReadFile(path)
	if err == nil {
		switch rand.N(4) {
		case 0:
			err = os.Remove(path)
		case 1:
			err = os.Truncate(path, int64(len(content)/2))
		case 2:
			err = os.WriteFile(path, make([]byte, len(content)), 0o600)
		default:
			for offset := 100; offset < len(content); offset += 512 {
				content[offset] ^= 1
			}
			err = os.WriteFile(path, content, 0o600)
		}
	}
	if !errors.Is(err, os.ErrNotExist) {
		requireNoError(c.t, err)
	}
}
