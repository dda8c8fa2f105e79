package storage

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

// archiveDirectoryName is a subdirectory, because the log lists its own directory often, and a full disk has
// tens of thousands of archive files.
const archiveDirectoryName = "archive"

// FormatArchiveKey returns the name of a file in the archive's directory.
func FormatArchiveKey(key archive.Key) string {
	return strconv.Itoa(int(key.Shard)) + "-" + key.Name.String()
}

// ParseArchiveKey accepts only the results of FormatArchiveKey.
func ParseArchiveKey(fileName string) (key archive.Key, ok bool) {
	var digits string
	_, scanErr := fmt.Sscanf(fileName, "%d-%s", &key.Shard, &digits)
	name, decodeErr := hex.DecodeString(digits)
	copy(key.Name[:], name)
	return key, scanErr == nil && decodeErr == nil && FormatArchiveKey(key) == fileName
}

// Archive is a node's directory of archive files. Other replicas have each file too, so one that is missing or
// damaged fails only its own reads, and never the node. Calls for different keys may be concurrent.
type Archive struct {
	directory *directory

	// creationMutex guards hasDirectory, which is false until the first save, and after one that found no directory.
	creationMutex sync.Mutex
	hasDirectory  bool

	mutex sync.Mutex
	// durable has a key only once its content and its directory entry are flushed, since a replica reports it then.
	// Its values are the sizes at the last save or measurement, or unknownSize.
	durable map[archive.Key]int64

	// uncheckedKeys are those that ListChangedKeys has yet to measure in its present pass.
	uncheckedKeys []archive.Key
}

// OpenArchive opens the archive in options.Directory, which Open must have accepted and locked. It creates nothing,
// and deletes no file for being unknown: an entry that the replica has yet to apply may name it.
func OpenArchive(options Options) (*Archive, error) {
	d := &directory{fs: cmp.Or[FS](options.FS, osFS{}), path: filepath.Join(options.Directory, archiveDirectoryName), forgetsFailures: true}
	d.blockBytes = d.fs.BlockBytes()
	opened := &Archive{directory: d, durable: map[archive.Key]int64{}}
	if err := opened.loadKeys(); err != nil {
		return nil, fmt.Errorf("open archive directory %s: %w", d.path, err)
	}
	d.swapEntryCheck(false)
	return opened, nil
}

func (a *Archive) loadKeys() error {
	fileNames, err := a.listFileNames()
	if err != nil || len(fileNames) == 0 {
		return err
	}
	// A killed process can leave a rename, or a new directory, that a later power loss would take back.
	if err := cmp.Or(a.directory.syncEntries(), a.directory.fs.SyncDirectory(filepath.Dir(a.directory.path))); err != nil {
		return err
	}
	for _, fileName := range fileNames {
		if key, ok := ParseArchiveKey(fileName); ok {
			a.durable[key] = unknownSize
		}
	}
	return a.directory.removeFiles(temporaryPrefix, parseNames(fileNames, temporaryPrefix))
}

func (a *Archive) listFileNames() ([]string, error) {
	fileNames, err := a.directory.fs.ListDirectory(a.directory.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return fileNames, err
}

// createDirectory fails if the data directory is gone: a new one would take the place of an unmounted volume.
func (a *Archive) createDirectory() error {
	a.creationMutex.Lock()
	defer a.creationMutex.Unlock()
	if a.hasDirectory {
		return nil
	}
	// This also makes durable a directory that a killed process has created.
	if err := a.directory.fs.SyncDirectory(filepath.Dir(a.directory.path)); err != nil {
		return err
	}
	lock, err := a.directory.fs.LockDirectory(a.directory.path)
	if err != nil {
		return err
	}
	a.hasDirectory = true
	return lock.Close()
}

// ListKeys returns the durable files in ascending order. Their content may have been damaged since it was saved.
func (a *Archive) ListKeys() []archive.Key {
	keys := a.copyKeys()
	slices.SortFunc(keys, func(left, right archive.Key) int {
		return cmp.Or(cmp.Compare(left.Shard, right.Shard), bytes.Compare(left.Name[:], right.Name[:]))
	})
	return keys
}

func (a *Archive) copyKeys() []archive.Key {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.AppendSeq(make([]archive.Key, 0, len(a.durable)), maps.Keys(a.durable))
}

// SourceError is a failure of SaveFile that says nothing about the local disk.
type SourceError struct{ Cause error }

func (e *SourceError) Error() string { return e.Cause.Error() }
func (e *SourceError) Unwrap() error { return e.Cause }

// SaveFile durably stores the file of descriptor, and replaces a damaged copy. If source has other content or ends
// early, it returns an *archive.DamageError within a *SourceError, and changes nothing.
func (a *Archive) SaveFile(shard quorum.ShardID, descriptor *archive.Descriptor, source io.Reader) error {
	key := archive.Key{Shard: shard, Name: descriptor.Name}
	if err := a.createDirectory(); err != nil {
		return fmt.Errorf("create archive directory %s: %w", a.directory.path, err)
	}
	err := a.directory.createFile(FormatArchiveKey(key), func(file File) error { return copyArchiveFile(file, descriptor, source) })
	if errors.Is(err, fs.ErrNotExist) {
		a.creationMutex.Lock()
		a.hasDirectory = false
		a.creationMutex.Unlock()
	}
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.durable[key] = descriptor.GetFileBytes()
	return nil
}

func copyArchiveFile(file File, descriptor *archive.Descriptor, source io.Reader) error {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	digest := sha256.New()
	for offset := int64(0); offset < descriptor.GetFileBytes(); offset += maxIOBytes {
		chunk := buffer[:min(maxIOBytes, descriptor.GetFileBytes()-offset)]
		readBytes, err := io.ReadFull(source, chunk)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = descriptor.NewDamageError("its source ends after %d of %d bytes, so that copy is truncated or was deleted meanwhile",
				offset+int64(readBytes), descriptor.GetFileBytes())
		}
		if err != nil {
			return &SourceError{err}
		}
		digest.Write(chunk)
		if _, err := file.WriteAt(chunk, offset); err != nil {
			return err
		}
	}
	actual := archive.Name(digest.Sum(nil))
	if actual != descriptor.Name {
		return &SourceError{descriptor.NewDamageError("its source has the SHA-256 %s", actual)}
	}
	return nil
}

// DeleteFile removes a file, if it exists. A power loss can bring it back.
func (a *Archive) DeleteFile(key archive.Key) error {
	a.mutex.Lock()
	delete(a.durable, key)
	a.mutex.Unlock()
	if err := a.directory.removeFile(FormatArchiveKey(key)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// GetData returns the content of a file, for an archive.File. Each read opens the file, so the archive keeps no
// descriptor. A read of a missing file or an unreadable sector returns an *archive.DamageError.
func (a *Archive) GetData(key archive.Key) io.ReaderAt {
	return archiveData{directory: a.directory, key: key}
}

type archiveData struct {
	directory *directory
	key       archive.Key
}

// ReadAt copies through an aligned buffer, as direct I/O requires.
func (d archiveData) ReadAt(dst []byte, offset int64) (byteCount int, err error) {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	blockBytes := d.directory.blockBytes
	err = d.directory.useFile(FormatArchiveKey(d.key), ModeRead, func(file File) error {
		for byteCount < len(dst) {
			start := offset + int64(byteCount)
			skippedBytes := int(start % int64(blockBytes))
			sizeBytes := min(divideRoundingUp(skippedBytes+len(dst)-byteCount, blockBytes)*blockBytes, maxIOBytes)
			content, err := readAvailable(file, buffer[:sizeBytes], start-int64(skippedBytes))
			if err != nil || len(content) <= skippedBytes {
				return err
			}
			byteCount += copy(dst[byteCount:], content[skippedBytes:])
		}
		return nil
	})
	switch {
	case err != nil && !IsRetryable(err):
		return byteCount, &archive.DamageError{Name: d.key.Name, Cause: err}
	case err == nil && byteCount < len(dst):
		return byteCount, io.EOF
	}
	return byteCount, err
}
