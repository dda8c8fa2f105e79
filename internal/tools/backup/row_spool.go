package backup

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// spoolBufferBytes exceeds the largest row.
	spoolBufferBytes = 256 << 10
	// A row is the size of its key (4) and of its value (4), followed by both.
	rowHeaderBytes = 8
)

// RowSpool keeps the rows of an export in a file until the last shard is read. Only then is it known what each key
// has in transit, and that no lost snapshot makes the export start again.
type RowSpool struct {
	file    *os.File
	summary ExportSummary
}

// SpoolRows replaces the content of file by the rows that read passes to visit, as VisitRows does.
func SpoolRows(file *os.File, read func(visit func(key, value []byte) error) (ExportSummary, error)) (*RowSpool, error) {
	if err := file.Truncate(0); err != nil {
		return nil, err
	}
	output := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), spoolBufferBytes)
	summary, err := read(func(key, value []byte) error {
		row := binary.LittleEndian.AppendUint32(output.AvailableBuffer(), uint32(len(key)))
		row = binary.LittleEndian.AppendUint32(row, uint32(len(value)))
		_, err := output.Write(append(append(row, key...), value...))
		return err
	})
	if err != nil {
		return nil, err
	}
	return &RowSpool{file: file, summary: summary}, output.Flush()
}

// VisitRows calls visit with each row, in hash order; it must not retain key or value. held is what the key has on hold or in transit, as a decimal integer.
// A key that was deleted after such a debit gets a row with the value 0, so that the rows add up to the summary's Sum.
func (s *RowSpool) VisitRows(visit func(key, value []byte, held string) error) (ExportSummary, error) {
	if _, err := s.file.Seek(0, io.SeekStart); err != nil {
		return s.summary, err
	}
	summary, heldByKey := s.summary, maps.Clone(s.summary.heldByKey)
	hashKey := func(key string) uint64 { return command.HashKey([]byte(key)) }
	heldKeys := slices.SortedFunc(maps.Keys(heldByKey), func(a, b string) int {
		return cmp.Or(cmp.Compare(hashKey(a), hashKey(b)), cmp.Compare(a, b))
	})
	for input := bufio.NewReaderSize(s.file, spoolBufferBytes); ; {
		key, value, err := readSpooledRow(input)
		isAtEnd := errors.Is(err, io.EOF)
		if err != nil && !isAtEnd {
			return summary, err
		}
		for ; len(heldKeys) > 0 && (isAtEnd || hashKey(heldKeys[0]) < command.HashKey(key)); heldKeys = heldKeys[1:] {
			held, isDeleted := heldByKey[heldKeys[0]]
			if !isDeleted {
				continue
			}
			summary.RowCount++
			if err := visit([]byte(heldKeys[0]), []byte("0"), held.String()); err != nil {
				return summary, err
			}
		}
		if isAtEnd {
			return summary, nil
		}
		held := "0"
		if amount, ok := heldByKey[string(key)]; ok {
			held = amount.String()
			delete(heldByKey, string(key))
		}
		if err := visit(key, value, held); err != nil {
			return summary, err
		}
	}
}

// readSpooledRow returns slices that are valid until the next read of input, or io.EOF after the last row.
func readSpooledRow(input *bufio.Reader) (key, value []byte, err error) {
	if _, err := input.Peek(1); err != nil {
		return nil, nil, err
	}
	keyEnd := rowHeaderBytes
	row, err := input.Peek(rowHeaderBytes)
	if err == nil {
		keyEnd += int(binary.LittleEndian.Uint32(row))
		row, err = input.Peek(keyEnd + int(binary.LittleEndian.Uint32(row[4:])))
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, nil, err
	}
	_, err = input.Discard(len(row))
	return row[rowHeaderBytes:keyEnd], row[keyEnd:], err
}
