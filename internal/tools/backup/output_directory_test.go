package backup

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestStaleRunLeavesLaterBackupUnchanged(t *testing.T) {
	for name, clearDirectory := range map[string]func(path string) error{
		"deleted": os.RemoveAll,
		"moved":   func(path string) error { return os.Rename(path, path+".old") },
		"emptied": func(path string) error {
			entries, err := os.ReadDir(path)
			for _, entry := range entries {
				requireNoError(t, os.RemoveAll(filepath.Join(path, entry.Name())))
			}
			return err
		},
	} {
		path, names := filepath.Join(t.TempDir(), "a", "b", "backup"), []string{"finished", "open", "later"}
		writeText := func(output *outputDirectory, name, text string) error {
			return output.writeFile(name, func(file io.Writer) error {
				_, err := io.WriteString(file, text)
				return err
			})
		}
		stale, err := claimDirectory(path)
		requireNoError(t, err)
		requireNoError(t, writeText(stale, "finished", "stale"))
		requireErrorText(t, stale.writeFile("open", func(io.Writer) error {
			requireNoError(t, clearDirectory(path))
			current, err := claimDirectory(path)
			requireNoError(t, err)
			defer current.releaseClaim()
			for _, name := range names {
				requireNoError(t, writeText(current, name, "current"))
			}
			return nil
		}), "during the backup")
		requireErrorText(t, writeText(stale, "later", "stale"), "during the backup")
		for _, fileName := range names {
			stale.discardFile(fileName)
		}
		stale.releaseClaim()
		for _, fileName := range names {
			if content, err := os.ReadFile(filepath.Join(path, fileName)); string(content) != "current" {
				t.Errorf("%s directory: the file %s contains %q with error %v, expected the later run's content", name, fileName, content, err)
			}
		}
	}
}

func TestOneConcurrentRunClaimsTheDirectory(t *testing.T) {
	var claimCount atomic.Int64
	var group sync.WaitGroup
	path := t.TempDir()
	for range 8 {
		group.Go(func() {
			if output, err := claimDirectory(path); err == nil {
				t.Cleanup(output.releaseClaim)
				claimCount.Add(1)
			}
		})
	}
	if group.Wait(); claimCount.Load() != 1 {
		t.Errorf("%d runs claimed the directory, expected 1", claimCount.Load())
	}
}

func TestBackupReplacesOnlyTheFilesOfAKilledRun(t *testing.T) {
	for _, test := range []struct {
		lastName             string
		isKilled, isReplaced bool
	}{{transfersName, true, true}, {transfersName, false, false}, {manifestName, true, false}, {"notes.txt", true, false}} {
		first, err := claimDirectory(t.TempDir())
		requireNoError(t, err)
		t.Cleanup(first.releaseClaim)
		names := []string{buildShardName(0), test.lastName}
		for _, name := range names {
			requireNoError(t, first.writeFile(name, func(io.Writer) error { return nil }))
		}
		if test.isKilled {
			requireNoError(t, first.lock.Close())
		}
		second, err := claimDirectory(first.path)
		if (err == nil) != test.isReplaced {
			t.Fatalf("%+v: the second claim returned %v", test, err)
		}
		for _, name := range names {
			if _, err := os.Stat(filepath.Join(first.path, name)); (err != nil) != test.isReplaced {
				t.Errorf("%+v: stat of %s returned %v", test, name, err)
			}
		}
		if test.isReplaced {
			// The first run may be alive on a machine that does not share the lock.
			requireErrorText(t, first.writeFile(manifestName, func(io.Writer) error { return nil }), "during the backup")
			second.releaseClaim()
		}
	}
}

func TestFailedRunLeavesDirectoryEmpty(t *testing.T) {
	output, err := claimDirectory(t.TempDir())
	requireNoError(t, err)
	requireNoError(t, output.writeFile("finished", func(io.Writer) error { return nil }))
	requireErrorText(t, output.writeFile("failed", func(io.Writer) error { return io.ErrShortWrite }), "short write")
	output.discardFile("finished")
	output.releaseClaim()
	if entries, err := os.ReadDir(output.path); err != nil || len(entries) > 0 {
		t.Errorf("the directory contains %v with error %v, expected nothing", entries, err)
	}
}

func TestBackupFailsIfAWrittenFileIsDeletedOrChanged(t *testing.T) {
	for changeName, changeFile := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"overwritten with equal size": func(path string) error {
			content, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, make([]byte, len(content)), fileMode))
		},
	} {
		fileNames := []string{buildShardName(0), buildShardName(1), transfersName}
		for _, changedName := range fileNames {
			t.Run(changedName+" "+changeName, func(t *testing.T) {
				output, err := claimDirectory(t.TempDir())
				requireNoError(t, err)
				defer output.releaseClaim()
				descriptions := make([]ShardFile, len(fileNames))
				for index, name := range fileNames {
					descriptions[index], err = output.writeShardFile(name, func(write partVisitor) error {
						return write(&wqkvv1.ShardPart{IdempotencyRetentionMs: 1})
					})
					requireNoError(t, err)
				}
				requireNoError(t, changeFile(filepath.Join(output.path, changedName)))
				requireErrorText(t, output.commitManifest(&Manifest{Shards: descriptions[:2], Transfers: &descriptions[2]}), "during the backup")
				_, err = readManifest(output.path)
				requireErrorText(t, err, "the backup is incomplete")
			})
		}
	}
}

// The first run is suspended within a write, on a machine that does not share the lock.
func TestReplacedRunCannotWriteIntoTheNewBackup(t *testing.T) {
	first, err := claimDirectory(t.TempDir())
	requireNoError(t, errors.Join(err, first.lock.Close()))
	name := buildShardName(0)
	requireErrorText(t, first.writeFile(name, func(file io.Writer) error {
		second, err := claimDirectory(first.path)
		requireNoError(t, err)
		defer second.releaseClaim()
		requireNoError(t, second.writeFile(name, func(io.Writer) error { return nil }))
		_, err = io.WriteString(file, "stale")
		return err
	}), "during the backup")
	if content, err := os.ReadFile(filepath.Join(first.path, name)); err != nil || len(content) > 0 {
		t.Errorf("the second run's empty file has %q, with the error %v", content, err)
	}
}
