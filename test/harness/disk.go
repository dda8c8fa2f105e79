package harness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// DiskImage contains the files of a stopped node's data directory, by relative path.
type DiskImage map[string][]byte

// ListFiles returns the relative paths of the files in directory and its subdirectories.
func ListFiles(directory string) (paths []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// ReadDiskImage copies a data directory into memory.
func ReadDiskImage(directory string) (DiskImage, error) {
	paths, err := ListFiles(directory)
	image := DiskImage{}
	for index := 0; index < len(paths) && err == nil; index++ {
		image[paths[index]], err = os.ReadFile(filepath.Join(directory, paths[index]))
	}
	return image, err
}

// RestoreAsCopy recreates directory and its files, which a node can detect.
func (image DiskImage) RestoreAsCopy(directory string) error {
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	return image.RestoreInPlace(directory)
}

// RestoreInPlace keeps the inodes, like the rollback of a block device. Only peers can detect that.
func (image DiskImage) RestoreInPlace(directory string) error {
	paths, err := ListFiles(directory)
	for _, path := range paths {
		if _, ok := image[path]; !ok {
			err = errors.Join(err, os.Remove(filepath.Join(directory, path)))
		}
	}
	for name, content := range image {
		path := filepath.Join(directory, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600))
	}
	return err
}

// CorruptFiles inverts one byte in every second 4 KiB block of the files that match pattern.
// In a log without sector checksums, the intact blocks in between distinguish the damage from a torn write.
func CorruptFiles(directory, pattern string) error {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err != nil || len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("no file in %s matches %s", directory, pattern))
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if errors.Is(err, os.ErrNotExist) {
			continue // a running node has renamed or deleted it
		}
		if errors.Is(err, syscall.EISDIR) {
			err = CorruptFiles(path, "*")
			if err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		for offset := 40; offset < len(content); offset += 2 * 4096 {
			content[offset] ^= 0xff
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
