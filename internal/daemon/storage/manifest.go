package storage

// The manifest states which segments must exist and how far the log is known to reach, so that
// missing data cannot pass for a torn tail.
//
// It is overwritten in place, which needs no free space and keeps the file identity. It has two
// slots, written and flushed one after the other, and nothing depends on an update until both contain
// it. So either slot alone is sufficient, whether the other is torn or corrupt.

import (
	"errors"
	"fmt"
	"sync/atomic"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
)

const (
	maxNameBytes = 255
	// minSlotBytes fits the fixed fields and two names of maxNameBytes.
	minSlotBytes = 656
)

// logPosition is the start of a batch.
type logPosition struct {
	block    uint64
	sequence uint64
}

type manifest struct {
	generation            uint64
	clusterName, nodeName string
	identity              FileIdentity
	// The segments cover the blocks from firstBlock up to endBlock without a gap.
	firstBlock, endBlock uint64
	start                logPosition
	// Every batch before durableSequence has been flushed.
	durableSequence uint64
	// Each Replay begins an epoch. Every batch from epochSequence on carries that epoch.
	epoch, epochSequence uint64
	// damaged and copied apply until the log contains the batch at epochSequence.
	damaged, copied bool
	binding         Binding
	// bootID began the epoch.
	bootID uint64
	// isFilled means that no legacy block after the end of the log is zero. An earlier release,
	// whose new segments are zero, clears it.
	isFilled bool
	// isFirstSegmentFaulty stores segment.isFaulty, since Replay does not read the blocks before start.
	isFirstSegmentFaulty bool
	// hasSectorChecksums selects the format of new segments, and is never cleared. Unless the log
	// is damaged, every batch in a legacy segment then precedes durableSequence.
	hasSectorChecksums bool
	// originChecksum is computeOriginChecksum of the listed segments. It is 0 while all are legacy.
	originChecksum uint64
}

func (m *manifest) listIntegerFields() []*uint64 {
	return []*uint64{&m.generation, &m.identity.Inode, &m.firstBlock, &m.endBlock, &m.start.block,
		&m.start.sequence, &m.durableSequence, &m.epoch, &m.epochSequence}
}

func (m *manifest) encodeSlot(slot []byte) {
	version := max(formatVersion, uint32(m.binding.ProtocolVersion))
	if m.hasSectorChecksums {
		version = max(version, uint32(protocol.Version5))
	}
	putFileHeader(slot, manifestMagic, version)
	body := slot[:fileHeaderBytes+checksumBytes]
	for _, field := range m.listIntegerFields() {
		body = codec.AppendUint64(body, *field)
	}
	body = codec.AppendUint64(body, uint64(m.identity.BirthTimeNs))
	body = codec.AppendBool(codec.AppendBool(body, m.damaged), m.copied)
	body = codec.AppendBytes(codec.AppendBytes(body, m.clusterName), m.nodeName)
	body = append(codec.AppendUint64(body, m.binding.ClusterID), byte(m.binding.ProtocolVersion))
	body = codec.AppendBool(codec.AppendUint64(body, m.bootID), m.isFilled)
	body = codec.AppendBool(codec.AppendBool(body, m.isFirstSegmentFaulty), m.hasSectorChecksums)
	body = codec.AppendUint64(body, m.originChecksum)
	body = codec.AppendUint64(body, m.binding.NodeID)
	clear(slot[len(body):])
	putChecksum(slot[fileHeaderBytes:])
}

func decodeManifestSlot(slot []byte) (m manifest, err error) {
	if err := checkFileHeader(slot, manifestMagic); err != nil {
		return m, err
	}
	if len(slot) < minSlotBytes || !hasValidChecksum(slot[fileHeaderBytes:]) {
		return m, ErrCorrupt
	}
	reader := codec.NewReader(slot[fileHeaderBytes+checksumBytes:])
	for _, field := range m.listIntegerFields() {
		*field = reader.Uint64()
	}
	m.identity.BirthTimeNs = int64(reader.Uint64())
	m.damaged, m.copied = reader.Bool(), reader.Bool()
	m.clusterName, m.nodeName = string(reader.Bytes()), string(reader.Bytes())
	// Version 1 has zeros here, and its binary ignores these bytes.
	m.binding = Binding{ClusterID: reader.Uint64(), ProtocolVersion: protocol.Version(reader.Byte())}
	m.bootID, m.isFilled, m.isFirstSegmentFaulty = reader.Uint64(), reader.Bool(), reader.Bool()
	m.hasSectorChecksums = reader.Bool()
	m.originChecksum = reader.Uint64()
	m.binding.NodeID = reader.Uint64()
	if reader.Err() != nil {
		return m, ErrCorrupt
	}
	return m, nil
}

// manifestFile reads and updates the manifest. It is not safe for concurrent use.
type manifestFile struct {
	directory *directory
	current   manifest
	// currentSlot contains current for certain, so it is overwritten last.
	currentSlot int
	// actualIdentity differs from current.identity after a copy.
	actualIdentity FileIdentity
	// changeTimeNs is that of the file when it last had the content of current. Any goroutine may load it.
	changeTimeNs atomic.Int64
	// isTruncated means that load found less than both slots.
	isTruncated bool
	slotBytes   int
	buffer      []byte
}

func newManifestFile(d *directory) *manifestFile {
	slotBytes := divideRoundingUp(minSlotBytes, d.blockBytes) * d.blockBytes
	return &manifestFile{directory: d, slotBytes: slotBytes, buffer: allocateAligned(2*slotBytes, d.blockBytes)}
}

// load selects the newest valid slot. It returns ErrCorrupt if there is none.
func (f *manifestFile) load() error {
	return f.directory.useFile(manifestName, ModeRead, func(file File) error {
		content, info, err := syncAndRead(file, f.buffer)
		if err != nil {
			return err
		}
		f.actualIdentity, f.isTruncated = info.Identity, len(content) < len(f.buffer)
		for slotIndex := range 2 {
			slot := content[:min(f.slotBytes, len(content))]
			content = content[len(slot):]
			decoded, err := decodeManifestSlot(slot)
			if errors.Is(err, ErrNewerFormat) {
				return err
			}
			if err == nil && decoded.generation > f.current.generation {
				f.current, f.currentSlot = decoded, slotIndex
			}
		}
		if f.current.generation == 0 {
			return ErrCorrupt
		}
		return nil
	})
}

// create writes the manifest of an empty log.
func (f *manifestFile) create(clusterName, nodeName string, damaged bool) error {
	return f.directory.createFile(manifestName, func(file File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		f.actualIdentity = info.Identity
		f.current = manifest{generation: 1, clusterName: clusterName, nodeName: nodeName, identity: info.Identity,
			start: logPosition{sequence: 1}, durableSequence: 1, epochSequence: 1, damaged: damaged}
		f.current.encodeSlot(f.buffer[:f.slotBytes])
		f.current.encodeSlot(f.buffer[f.slotBytes:])
		_, err = file.WriteAt(f.buffer, 0)
		return err
	})
}

// save makes next the current manifest. An error is permanent unless it is retryable.
func (f *manifestFile) save(next manifest) error {
	if err := f.directory.checkWritable(); err != nil {
		return err
	}
	next.generation = f.current.generation + 1
	slot := f.buffer[:f.slotBytes]
	next.encodeSlot(slot)
	err := f.directory.useFile(manifestName, ModeOverwrite, func(file File) error {
		if err := writeAndSync(file, slot, int64((1-f.currentSlot)*f.slotBytes)); err != nil {
			return err
		}
		return writeAndSync(file, slot, int64(f.currentSlot*f.slotBytes))
	})
	if err != nil {
		return f.directory.recordFailure(fmt.Errorf("update %s: %w", f.directory.joinPath(manifestName), err))
	}
	f.current = next
	f.changeTimeNs.Store(f.directory.fs.GetChangeTimeNs(f.directory.joinPath(manifestName)))
	return nil
}

func writeAndSync(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}
