package memfs

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"bunting.example/wqkv/internal/daemon/storage"
)

// inode contains a file's current content and an undo log of its unsynced writes.
type inode struct {
	identity     storage.FileIdentity
	data         []byte
	durableBytes int
	undoLog      []undoRecord
}

// undoRecord contains the bytes that one write replaced. It is immutable.
type undoRecord struct {
	offset   int
	previous []byte
}

// zeros is shared by the undo records of appends, which replace nothing else.
var zeros [64 << 10]byte

func (n *inode) dropUnsyncedWrites() {
	for _, record := range slices.Backward(n.undoLog) {
		copy(n.data[record.offset:], record.previous)
	}
	n.data, n.undoLog = n.data[:n.durableBytes], nil
}

// tearUnsyncedWrites keeps none, all or a random subset of the unsynced sectors. With
// corruptsSectors, a sector outside a subset may also be corrupted, which the result reports.
func (n *inode) tearUnsyncedWrites(random *rand.Rand, corruptsSectors bool) (isCorrupted bool) {
	if len(n.undoLog) == 0 {
		return false
	}
	switch random.IntN(4) {
	case 0:
		n.dropUnsyncedWrites()
	case 1:
	default:
		lossOdds := 2 + random.IntN(8)
		for _, record := range slices.Backward(n.undoLog) {
			for start := 0; start < len(record.previous); start += SectorBytes {
				if random.IntN(lossOdds) == 0 {
					copy(n.data[record.offset+start:], record.previous[start:start+SectorBytes])
					if corruptsSectors && random.IntN(8) == 0 {
						n.data[record.offset+start+random.IntN(SectorBytes)] ^= 0xff
						isCorrupted = true
					}
				}
			}
		}
		n.data = n.data[:n.durableBytes+random.IntN(len(n.data)-n.durableBytes+1)]
	}
	n.markSynced()
	return isCorrupted
}

func (n *inode) markSynced() { n.durableBytes, n.undoLog = len(n.data), nil }

func (n *inode) describe() storage.FileInfo {
	return storage.FileInfo{SizeBytes: int64(len(n.data)), Identity: n.identity}
}

// GetChangeTimeNs implements storage.FS, without a clock.
func (*FS) GetChangeTimeNs(string) int64 { return 0 }

type file struct {
	owner     *FS
	node      *inode
	processID uint64
}

func (f *file) runOperation(operation func() error) error {
	return f.owner.runOperation(func() error {
		if f.processID != f.owner.processID {
			return ErrCrashed
		}
		return operation()
	})
}

func checkAlignment(buffer []byte, offset int64) error {
	if len(buffer)%BlockBytes != 0 || offset%BlockBytes != 0 {
		return fmt.Errorf("memfs: length %d or offset %d is not a multiple of %d", len(buffer), offset, BlockBytes)
	}
	return nil
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.runOperation(func() error {
		byteCount = copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
		if byteCount < len(buffer) {
			return io.EOF
		}
		return checkAlignment(buffer, offset)
	})
	return byteCount, err
}

func (f *file) WriteAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.runOperation(func() error {
		if err := checkAlignment(buffer, offset); err != nil {
			return err
		}
		node, start, end := f.node, int(offset), int(offset)+len(buffer)
		growth := max(end-len(node.data), 0)
		if err := f.owner.reserveBytes(int64(growth)); err != nil {
			return err
		}
		if growth == len(buffer) && growth <= len(zeros) {
			node.data = append(node.data, buffer...)
			node.undoLog = append(node.undoLog, undoRecord{start, zeros[:growth]})
			byteCount = growth
			return nil
		}
		node.data = append(node.data, make([]byte, growth)...)
		node.undoLog = append(node.undoLog, undoRecord{start, slices.Clone(node.data[start:end])})
		byteCount = copy(node.data[start:], buffer)
		return nil
	})
	return byteCount, err
}

// Sync discards the unsynced writes when it fails, as Linux does: a second Sync would succeed without them.
func (f *file) Sync() error {
	err := f.runOperation(func() error {
		f.node.markSynced()
		return nil
	})
	if errors.Is(err, ErrInjected) {
		f.owner.mutex.Lock()
		defer f.owner.mutex.Unlock()
		f.owner.changeCount++
		f.node.dropUnsyncedWrites()
	}
	return err
}

func (f *file) Stat() (info storage.FileInfo, err error) {
	err = f.runOperation(func() error {
		info = f.node.describe()
		return nil
	})
	return info, err
}

func (f *file) Close() error { return nil }
