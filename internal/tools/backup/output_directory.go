package backup

// A stalled run can resume after its directory was deleted or emptied, and another run has written a backup there.
// So a run changes the directory only by renames to and from a staging directory with a random name.
// Once that is gone, each of them fails, which a check before the change could not guarantee.

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/gofrs/flock"
)

// claimName is the parent of the staging directory. Its exclusive creation keeps a concurrent run out,
// and its lock tells a running or suspended backup from one that was killed.
const claimName = "incomplete"

const discardedName = "discarded"

var (
	shardNamePattern = regexp.MustCompile(`^shard-\d{5}\.pb$`)
	// stagingNamePattern matches the results of rand.Text.
	stagingNamePattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)
)

// outputDirectory is the directory of a backup that is being written.
type outputDirectory struct {
	path, stagingPath string
	lock              *flock.Flock
}

// claimDirectory reserves path until releaseClaim. It must be absent or empty, or contain only what a killed run has left.
func claimDirectory(path string) (*outputDirectory, error) {
	if err := createDirectory(path); err != nil {
		return nil, err
	}
	resolvedPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	notEmptyError := fmt.Errorf("%s is not empty, and a backup never overwrites files; choose a new directory", path)
	claimPath := filepath.Join(resolvedPath, claimName)
	err = os.Mkdir(claimPath, directoryMode)
	wasClaimed := errors.Is(err, fs.ErrExist)
	if err != nil && !wasClaimed {
		return nil, err
	}
	d := &outputDirectory{resolvedPath, filepath.Join(claimPath, rand.Text()), flock.New(claimPath, flock.SetFlag(os.O_RDONLY))}
	// On a file system that cannot lock a directory, only a new claim proceeds.
	if isLocked, err := d.lock.TryLock(); !isLocked && (wasClaimed || err == nil) {
		return nil, notEmptyError
	}
	if wasClaimed {
		d.replaceKilledRun()
	}
	if err = os.Mkdir(d.stagingPath, directoryMode); errors.Is(err, fs.ErrExist) {
		err = nil // it is the killed run's
	}
	for _, parent := range []string{claimPath, d.path} {
		if entries, listError := os.ReadDir(parent); len(entries) > 1 {
			err = notEmptyError
		} else if err == nil {
			err = listError
		}
	}
	if err != nil {
		d.releaseClaim()
		return nil, err
	}
	return d, nil
}

// replaceKilledRun takes over the staging directory of the run that left the claim, and discards that run's files,
// except those of the archive.
// It changes nothing if the directory has a manifest or any other file. The caller detects what remains.
func (d *outputDirectory) replaceKilledRun() {
	claimPath := filepath.Dir(d.stagingPath)
	staging, _ := os.ReadDir(claimPath)
	if len(staging) != 1 || !staging[0].IsDir() || !stagingNamePattern.MatchString(staging[0].Name()) || d.listUnfinishedFiles() == nil ||
		os.Rename(filepath.Join(claimPath, staging[0].Name()), d.stagingPath) != nil {
		return
	}
	// A lock may not reach another machine, so only the rename has stopped that run from adding its manifest.
	for _, entry := range d.listUnfinishedFiles() {
		if entry.Name() == archiveName {
			d.withdrawArchive()
		} else if entry.Name() != claimName {
			d.discardFile(entry.Name())
		}
	}
}

// listUnfinishedFiles returns the directory's entries, or nil unless a backup creates each of them before its manifest.
func (d *outputDirectory) listUnfinishedFiles() []fs.DirEntry {
	entries, err := os.ReadDir(d.path)
	if err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		if entry.Name() == claimName || entry.Name() == archiveName {
			return !entry.IsDir()
		}
		return !entry.Type().IsRegular() || entry.Name() != transfersName && !shardNamePattern.MatchString(entry.Name())
	}) {
		return nil
	}
	return entries
}

// resolveDirectory follows links once, because one such as /backups/latest may move to another backup meanwhile.
// It returns an unusable path unchanged, for readManifest to report.
func resolveDirectory(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return path
}

// createDirectory is os.MkdirAll, and flushes the names of path and of the ancestors that it creates.
func createDirectory(path string) error {
	flushedPaths := []string{path}
	for parent := filepath.Dir(filepath.Clean(path)); parent != filepath.Dir(parent); parent = filepath.Dir(parent) {
		if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
			flushedPaths = append(flushedPaths, parent)
		}
	}
	err := os.MkdirAll(path, directoryMode)
	for index := 0; index < len(flushedPaths) && err == nil; index++ {
		err = SyncParent(flushedPaths[index])
	}
	return err
}

// SyncParent flushes the name of path. That needs read access to its directory, without which it does nothing.
func SyncParent(path string) error {
	if err := syncPath(filepath.Join(path, "..")); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// syncPath flushes a directory or a file.
func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// By fsync(2), EINVAL means that the file system cannot flush a directory, as with a read-only one around a mount point.
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}

// writeFile replaces the file name with the flushed output of write.
func (d *outputDirectory) writeFile(name string, write func(io.Writer) error) error {
	_ = os.Remove(filepath.Join(d.stagingPath, name)) // a replaced run may still have it open; O_EXCL reports a failure
	file, err := os.OpenFile(filepath.Join(d.stagingPath, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return d.wrapError(err)
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return d.wrapError(os.Rename(file.Name(), filepath.Join(d.path, name)))
}

// verifyChecksum reads the file name back, because its inode number, size and modification time do not identify its content.
func (d *outputDirectory) verifyChecksum(name, expectedSHA256 string) error {
	file, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return err
	}
	defer file.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, file); err != nil {
		return err
	}
	if fmt.Sprintf("%x", digest.Sum(nil)) != expectedSHA256 {
		return fmt.Errorf("%s was changed during the backup: its SHA-256 is no longer %s", file.Name(), expectedSHA256)
	}
	return nil
}

func (d *outputDirectory) wrapError(err error) error {
	if err == nil {
		return nil
	} else if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s was deleted, emptied or moved during the backup", d.path)
	}
	return outputError{err}
}

// discardFile moves the file name, if this run has written it, to where releaseClaim deletes it.
func (d *outputDirectory) discardFile(name string) {
	// One target name frees each file's space at the next rename, and needs no new directory block on a full disk.
	_ = os.Rename(filepath.Join(d.path, name), filepath.Join(d.stagingPath, discardedName))
}

// getStagedArchive returns where the archive files are until publishArchive.
func (d *outputDirectory) getStagedArchive() archiveDirectory {
	return archiveDirectory(filepath.Join(d.stagingPath, archiveName))
}

// publishArchive moves files, which are all staged, into the backup, and deletes the other staged ones.
func (d *outputDirectory) publishArchive(files []archiveFile) error {
	staged := d.getStagedArchive()
	if len(files) == 0 {
		return d.wrapError(os.RemoveAll(string(staged)))
	}
	if err := staged.retainFiles(files); err != nil {
		return d.wrapError(err)
	}
	return d.wrapError(os.Rename(string(staged), filepath.Join(d.path, archiveName)))
}

// withdrawArchive undoes publishArchive, if that has happened.
func (d *outputDirectory) withdrawArchive() {
	_ = os.Rename(filepath.Join(d.path, archiveName), string(d.getStagedArchive()))
}

// hasStagedArchive reports whether a repeat of the run would find archive files.
func (d *outputDirectory) hasStagedArchive() bool {
	entries, _ := os.ReadDir(string(d.getStagedArchive()))
	return len(entries) > 0
}

// releaseClaim ignores failures: a restore reads only the files that the manifest names.
// Staged archive files may have taken hours, so they stay, and the directory is then like that of a killed run.
func (d *outputDirectory) releaseClaim() {
	if d.hasStagedArchive() {
		_ = os.Remove(filepath.Join(d.stagingPath, discardedName))
	} else {
		_ = os.RemoveAll(d.stagingPath)
	}
	_ = os.Remove(filepath.Dir(d.stagingPath)) // fails if it contains another run's staging directory
	_ = d.lock.Close()
}
