package storage

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
)

const (
	manifestName     = "manifest"
	clusterMapName   = "cluster-map"
	segmentPrefix    = "log-"
	checkpointPrefix = "checkpoint-"
	temporaryPrefix  = "temporary-"
)

func formatName(prefix string, number uint64) string { return fmt.Sprintf("%s%016x", prefix, number) }

// parseNames returns the numbers of the names that formatName produces for prefix, in the order of names.
func parseNames(names []string, prefix string) (numbers []uint64) {
	for _, name := range names {
		digits, found := strings.CutPrefix(name, prefix)
		if !found || len(digits) != 16 {
			continue
		}
		if number, err := strconv.ParseUint(digits, 16, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// directory contains the file operations that the log and the blobs share, and the failure that stops both.
type directory struct {
	fs FS
	// path is clean.
	path           string
	blockBytes     int
	temporaryCount atomic.Uint64
	failure        atomic.Pointer[error]
	// manifestInfo identifies the directory. It is zero until Open has found or created the manifest.
	manifestInfo  FileInfo
	requiredBlobs nameSet
	entries       entryWatch
	// forgetsFailures is for a directory whose every change is a new file and a new rename, which a retry repeats in full.
	forgetsFailures bool
}

// recordFailure makes err permanent unless it is retryable. After a failed flush the kernel may have
// discarded the dirty pages, so a second flush could succeed without them.
func (d *directory) recordFailure(err error) error {
	if err == nil || IsRetryable(err) || d.forgetsFailures {
		return err
	}
	failure := err // only this path allocates
	d.failure.CompareAndSwap(nil, &failure)
	return err
}

func (d *directory) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (d *directory) joinPath(name string) string { return d.path + "/" + name }

func (d *directory) syncEntries() error {
	if err := d.getFailure(); err != nil {
		return err
	}
	return d.recordFailure(d.fs.SyncDirectory(d.path))
}

func (d *directory) openNamedFile(name string, mode OpenMode) (file File, err error) {
	if mode != ModeCreate {
		return d.fs.OpenFile(d.joinPath(name), mode)
	}
	err = d.changeEntries(func() error {
		file, err = d.fs.OpenFile(d.joinPath(name), mode)
		return err
	})
	return file, err
}

func (d *directory) removeFile(name string) error {
	return d.changeEntries(func() error { return d.fs.Remove(d.joinPath(name)) })
}

func (d *directory) useFile(name string, mode OpenMode, use func(File) error) error {
	file, err := d.openNamedFile(name, mode)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// createFile atomically and durably creates or replaces name with what write produces.
func (d *directory) createFile(name string, write func(File) error) error {
	if err := d.checkWritable(); err != nil {
		return err
	}
	temporaryName := formatName(temporaryPrefix, d.temporaryCount.Add(1))
	err := d.useFile(temporaryName, ModeCreate, func(file File) error {
		if err := write(file); err != nil {
			return err
		}
		return file.Sync()
	})
	if err == nil {
		err = d.renameFile(temporaryName, name)
	}
	if err == nil {
		return d.syncEntries()
	}
	_ = d.removeFile(temporaryName) // Open removes it otherwise.
	if isOutOfSpace(err) {
		err = fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return fmt.Errorf("create %s: %w", d.joinPath(name), err)
}

func (d *directory) renameFile(oldName, newName string) error {
	if err := d.checkWritable(); err != nil {
		return err
	}
	return d.changeEntries(func() error { return d.fs.Rename(d.joinPath(oldName), d.joinPath(newName)) })
}

func (d *directory) removeFiles(prefix string, numbers []uint64) error {
	for _, number := range numbers {
		if err := d.checkWritable(); err != nil {
			return err
		}
		if err := d.removeFile(formatName(prefix, number)); err != nil {
			return err
		}
	}
	return nil
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// readAvailable returns the prefix of buffer that file contains at offset.
func readAvailable(file File, buffer []byte, offset int64) ([]byte, error) {
	byteCount, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:byteCount], err
}

// syncAndRead reads the start of file after making it durable: a killed process leaves unflushed
// writes that a later power loss would take back.
func syncAndRead(file File, buffer []byte) ([]byte, FileInfo, error) {
	if err := file.Sync(); err != nil {
		return nil, FileInfo{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, FileInfo{}, err
	}
	content, err := readAvailable(file, buffer, 0)
	return content, info, err
}
