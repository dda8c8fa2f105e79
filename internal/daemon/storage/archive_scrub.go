package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"bunting.example/wqkv/internal/core/archive"
)

// HasFile reports whether ListKeys would return key.
func (a *Archive) HasFile(key archive.Key) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, ok := a.durable[key]
	return ok
}

// ScrubFile returns an *archive.DamageError unless a file's name is the SHA-256 of its content, or it was deleted meanwhile.
// It calls pause before each read of up to 256 KiB, and ends without an error if that returns false.
func (a *Archive) ScrubFile(key archive.Key, pause func() bool) error {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	digest := sha256.New()
	var err error
	for offset := int64(0); err == nil && offset <= archive.MaxFileBytes; offset += maxIOBytes {
		if !pause() {
			return nil
		}
		var byteCount int
		byteCount, err = a.GetData(key).ReadAt(buffer[:], offset)
		digest.Write(buffer[:byteCount])
	}
	actual := archive.Name(digest.Sum(nil))
	switch {
	case actual == key.Name || !a.HasFile(key):
		return nil
	case err != nil && !errors.Is(err, io.EOF):
		return err
	}
	return &archive.DamageError{Name: key.Name, Cause: fmt.Errorf("its content has the SHA-256 %s", actual)}
}
