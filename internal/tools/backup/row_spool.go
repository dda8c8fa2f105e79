package backup

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

const spoolBufferBytes = 256 << 10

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
		_, err := protodelim.MarshalTo(output, &wqkvv1.Entry{Key: string(key), Value: value})
		return err
	})
	if err != nil {
		return nil, err
	}
	return &RowSpool{file: file, summary: summary}, output.Flush()
}

// VisitRows calls visit with each row, in hash order. held is what the key has on hold or in transit, as a decimal integer.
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
		var entry wqkvv1.Entry
		err := protodelim.UnmarshalFrom(input, &entry)
		isAtEnd := errors.Is(err, io.EOF)
		if err != nil && !isAtEnd {
			return summary, err
		}
		for ; len(heldKeys) > 0 && (isAtEnd || hashKey(heldKeys[0]) < hashKey(entry.Key)); heldKeys = heldKeys[1:] {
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
		if amount, ok := heldByKey[entry.Key]; ok {
			held = amount.String()
			delete(heldByKey, entry.Key)
		}
		if err := visit([]byte(entry.Key), entry.Value, held); err != nil {
			return summary, err
		}
	}
}
