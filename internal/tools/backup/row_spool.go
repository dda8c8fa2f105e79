package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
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
	files   SpoolFiles
	summary ExportSummary
}

// SpoolFiles have the same format. The accounts have their own, because those of a shard arrive after all its rows.
type SpoolFiles struct{ Rows, Accounts *os.File }

// SpoolRows replaces the content of files by what read passes to its arguments, as VisitRowsAndAccounts does.
func SpoolRows(files SpoolFiles, read func(visit, visitAccount RowVisitor) (ExportSummary, error)) (*RowSpool, error) {
	if err := errors.Join(files.Rows.Truncate(0), files.Accounts.Truncate(0)); err != nil {
		return nil, err
	}
	rows, accounts := newSpoolWriter(files.Rows), newSpoolWriter(files.Accounts)
	summary, err := read(rows.writeRow, accounts.writeRow)
	if err != nil {
		return nil, err
	}
	return &RowSpool{files: files, summary: summary}, errors.Join(rows.Flush(), accounts.Flush())
}

type spoolWriter struct{ *bufio.Writer }

func newSpoolWriter(file *os.File) spoolWriter {
	return spoolWriter{bufio.NewWriterSize(io.NewOffsetWriter(file, 0), spoolBufferBytes)}
}

func (w spoolWriter) writeRow(key, value []byte) error {
	row := binary.LittleEndian.AppendUint32(w.AvailableBuffer(), uint32(len(key)))
	row = binary.LittleEndian.AppendUint32(row, uint32(len(value)))
	_, err := w.Write(append(append(row, key...), value...))
	return err
}

func newSpoolReader(file *os.File) *bufio.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), spoolBufferBytes)
}

// HasAccounts reports whether any row is an account.
func (s *RowSpool) HasAccounts() bool { return s.summary.AccountCount > 0 }

// VisitRows calls visit with each row, in hash order; it must not retain the row.
// A key that was deleted while it had money held or in transit gets a row with the value 0, so that the rows add up to the summary's Sum.
func (s *RowSpool) VisitRows(visit func(bulk.ExportRow) error) (ExportSummary, error) {
	accounts := accountCursor{input: newSpoolReader(s.files.Accounts)}
	summary, heldByKey := s.summary, maps.Clone(s.summary.heldByKey)
	hashKey := func(key string) uint64 { return command.HashKey([]byte(key)) }
	heldKeys := slices.SortedFunc(maps.Keys(heldByKey), func(a, b string) int {
		return cmp.Or(cmp.Compare(hashKey(a), hashKey(b)), cmp.Compare(a, b))
	})
	for input := newSpoolReader(s.files.Rows); ; {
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
			if err := visit(bulk.ExportRow{Key: []byte(heldKeys[0]), Value: []byte("0"), Held: held.String()}); err != nil {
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
		account, err := accounts.findAccount(key)
		if err == nil {
			err = visit(bulk.ExportRow{Key: key, Value: value, Held: held, Account: account})
		}
		if err != nil {
			return summary, err
		}
	}
}

// accountCursor reads the spooled accounts in step with the rows.
type accountCursor struct {
	input *bufio.Reader
	// key and value are those of the first account that no row has passed. key is nil if that is not read yet.
	key, value []byte
	isAtEnd    bool
}

// findAccount returns nil for a plain key. The keys must ascend by hash, and then by their bytes.
// Without a snapshot, an account may lack its row.
func (c *accountCursor) findAccount(key []byte) (_ *command.Account, err error) {
	for !c.isAtEnd {
		if c.key == nil {
			c.key, c.value, err = readSpooledRow(c.input)
			c.isAtEnd = errors.Is(err, io.EOF)
			if c.isAtEnd {
				break
			} else if err != nil {
				return nil, err
			}
		}
		order := cmp.Or(cmp.Compare(command.HashKey(c.key), command.HashKey(key)), bytes.Compare(c.key, key))
		if order > 0 {
			break
		}
		c.key = nil
		if order == 0 {
			return new(command.ReadAccount(new(codec.NewReader(c.value)))), nil
		}
	}
	return nil, nil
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
