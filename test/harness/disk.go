package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// DiskImage contains the files of a stopped node's data directory, by name.
type DiskImage map[string][]byte

// ReadDiskImage copies a data directory into memory.
func ReadDiskImage(directory string) (DiskImage, error) {
	entries, err := os.ReadDir(directory)
	image := DiskImage{}
	for index := 0; index < len(entries) && err == nil; index++ {
		name := entries[index].Name()
		image[name], err = os.ReadFile(filepath.Join(directory, name))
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
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if _, found := image[entry.Name()]; !found {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	for name, content := range image {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600))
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
