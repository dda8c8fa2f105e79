// Package pebblestore implements storage.Store on Pebble, to be measured against the segmented log.
package pebblestore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bunting.example/wqkv/internal/storage"
)

// Key prefixes. A checkpoint exists once its marker does.
const (
	batchPrefix  = 'b'
	chunkPrefix  = 'c'
	markerPrefix = 'k'
	mapPrefix    = 'm'
	chunkBytes   = 256 << 10
)

type pebbleStore struct {
	db           *pebble.DB
	lastSequence uint64
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Open tunes Pebble for a queue: large memtables, no compression and no write stall on level 0.
func Open(directory string, fileSystem vfs.FS, memTableBytes uint64) (storage.Store, error) {
	options := &pebble.Options{FS: fileSystem, FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger},
		MemTableSize: memTableBytes, MemTableStopWritesThreshold: 4, L0CompactionThreshold: 8, L0StopWritesThreshold: 1000}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(directory, options)
	return &pebbleStore{db: db}, err
}

func makeKey(prefix byte, numbers ...uint64) []byte {
	key := []byte{prefix}
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func (s *pebbleStore) scanPrefix(prefix []byte, visit func(number uint64, value []byte) error) error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: binary.BigEndian.AppendUint64(slices.Clip(prefix), math.MaxUint64)})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = visit(binary.BigEndian.Uint64(iterator.Key()[len(prefix):]), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

func (s *pebbleStore) Replay(visit func(uint64, []byte) error) (storage.ReplayReport, error) {
	err := s.scanPrefix(makeKey(batchPrefix), func(sequence uint64, batch []byte) error {
		s.lastSequence = sequence
		return visit(sequence, batch)
	})
	return storage.ReplayReport{NextSequence: s.lastSequence + 1}, err
}

func (s *pebbleStore) Append(sequence uint64, batch []byte) error {
	return s.db.Set(makeKey(batchPrefix, sequence), batch, pebble.Sync)
}

// Truncate keeps one more batch than required, from which Replay derives the next sequence.
func (s *pebbleStore) Truncate(before uint64) error {
	return s.db.DeleteRange(makeKey(batchPrefix), makeKey(batchPrefix, max(1, before)-1), pebble.NoSync)
}

type chunkWriter struct {
	db        *pebble.DB
	id, index uint64
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		w.index++
		if err := w.db.Set(makeKey(chunkPrefix, w.id, w.index), chunk, pebble.Sync); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *pebbleStore) WriteCheckpoint(id uint64, source io.WriterTo) (int64, error) {
	writer := bufio.NewWriterSize(&chunkWriter{db: s.db, id: id}, chunkBytes)
	sizeBytes, err := source.WriteTo(writer)
	if err := errors.Join(err, writer.Flush()); err != nil {
		return 0, err
	}
	return sizeBytes, s.db.Set(makeKey(markerPrefix, id), nil, pebble.Sync)
}

func (s *pebbleStore) readValues(prefix []byte) (content []byte, err error) {
	err = s.scanPrefix(prefix, func(_ uint64, value []byte) error {
		content = append(content, value...)
		return nil
	})
	return content, err
}

func (s *pebbleStore) ReadCheckpoint(id uint64, read func(io.Reader) error) (int64, error) {
	content, err := s.readValues(makeKey(chunkPrefix, id))
	if err != nil {
		return 0, err
	}
	return int64(len(content)), read(bytes.NewReader(content))
}

func (s *pebbleStore) DeleteCheckpoint(id uint64) error {
	if err := s.db.Delete(makeKey(markerPrefix, id), pebble.NoSync); err != nil {
		return err
	}
	return s.db.DeleteRange(makeKey(chunkPrefix, id), makeKey(chunkPrefix, id, math.MaxUint64), pebble.NoSync)
}

func (s *pebbleStore) ListCheckpoints() (ids []uint64, err error) {
	err = s.scanPrefix(makeKey(markerPrefix), func(id uint64, _ []byte) error {
		ids = append(ids, id)
		return nil
	})
	return ids, err
}

func (s *pebbleStore) SaveClusterMap(encoded []byte) error {
	return s.db.Set(makeKey(mapPrefix, 0), encoded, pebble.Sync)
}

func (s *pebbleStore) LoadClusterMap() ([]byte, error) { return s.readValues(makeKey(mapPrefix)) }

func (s *pebbleStore) FreeBytes() (int64, error) { return 0, errors.ErrUnsupported }

func (s *pebbleStore) Close() error { return s.db.Close() }
