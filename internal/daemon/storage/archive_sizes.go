package storage

import (
	"errors"
	"io/fs"

	"bunting.example/wqkv/internal/core/archive"
)

const (
	// unknownSize is that of a file that the process has neither saved nor measured.
	unknownSize = -1
	// maxCheckedFiles bounds one call of ListChangedKeys, at about 10 µs for each file.
	maxCheckedFiles = 4096
)

// MeasureFile returns the size of a file, or an error unless the node can open it for reading. It reads no content.
func (a *Archive) MeasureFile(key archive.Key) (sizeBytes int64, err error) {
	sizeBytes, _, err = a.updateSize(key)
	return sizeBytes, err
}

func (a *Archive) updateSize(key archive.Key) (sizeBytes int64, hasChanged bool, err error) {
	var info FileInfo
	err = a.directory.useFile(FormatArchiveKey(key), ModeRead, func(file File) (err error) {
		info, err = file.Stat()
		return err
	})
	if err != nil {
		return 0, false, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previousBytes, ok := a.durable[key]
	if ok {
		a.durable[key] = info.SizeBytes
	}
	return info.SizeBytes, previousBytes != unknownSize && previousBytes != info.SizeBytes, nil
}

// ListChangedKeys returns files of ListKeys that another program has removed, resized or made unreadable.
// It has one caller, and measures the next maxCheckedFiles files, or all after a foreign change of the directory's entries.
func (a *Archive) ListChangedKeys() (changed []archive.Key) {
	hasForeignChange := a.directory.swapEntryCheck(false)
	if hasForeignChange || len(a.uncheckedKeys) == 0 {
		a.uncheckedKeys = a.copyKeys()
	}
	count := len(a.uncheckedKeys)
	if !hasForeignChange {
		count = min(count, maxCheckedFiles)
	}
	for _, key := range a.uncheckedKeys[:count] {
		_, hasChanged, err := a.updateSize(key)
		// A shortage of descriptors or memory says nothing about the file.
		isUnreadable := err != nil && !IsRetryable(err) || errors.Is(err, fs.ErrPermission)
		if (hasChanged || isUnreadable) && a.HasFile(key) {
			changed = append(changed, key)
		}
	}
	a.uncheckedKeys = a.uncheckedKeys[count:]
	return changed
}
