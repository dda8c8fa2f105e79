package cli

// A kill, a full disk or a power loss can end the output of watch inside a line. A run that continues in the same file
// removes that part first, because a reader would never get past it.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/gofrs/flock"

	"bunting.example/wqkv/internal/core/feedcursor"
)

const (
	// maxFeedLineBytes exceeds the largest change and the largest cursor.
	maxFeedLineBytes = 4 << 20
	// feedTailBytes is the end of a large file that is searched for a cursor before the whole file is.
	feedTailBytes = 64 << 20
)

// feedEnd is what a search finds in the output of watch. The offsets are those after the lines' newlines.
type feedEnd struct {
	cursor                    string
	cursorOffset, wholeOffset int64
	// isPartial means that the last line is an incomplete one of watch.
	isPartial bool
}

// scanFeed reads input, which begins at offset. It also accepts a cursor that is alone on its line.
func scanFeed(input io.Reader, offset int64) (feedEnd, error) {
	end := feedEnd{wholeOffset: offset}
	reader := bufio.NewReaderSize(input, maxFeedLineBytes)
	for {
		line, err := reader.ReadSlice('\n')
		offset += int64(len(line))
		isLast := errors.Is(err, io.EOF)
		if errors.Is(err, bufio.ErrBufferFull) {
			continue
		} else if err != nil && !isLast {
			return end, err
		}
		if cursor, ok := parseCursorLine(line); ok {
			end.cursor = cursor
			end.cursorOffset = offset
		}
		if isLast {
			end.isPartial = isPartialFeedLine(line)
			return end, nil
		}
		end.wholeOffset = offset
	}
}

func parseCursorLine(line []byte) (_ string, found bool) {
	if bytes.HasPrefix(line, []byte(`{"key":`)) {
		return "", false
	}
	parsed := jsonCursor{Cursor: string(bytes.TrimSpace(line))}
	if bytes.HasPrefix(line, []byte("{")) && json.Unmarshal(line, &parsed) != nil {
		return "", false
	}
	_, err := feedcursor.Parse(parsed.Cursor)
	return parsed.Cursor, err == nil
}

func isPartialFeedLine(line []byte) bool {
	for _, start := range []string{`{"key":`, `{"cursor":`, "\x00"} { // a power loss can leave zeros
		length := min(len(line), len(start))
		if length > 0 && string(line[:length]) == start[:length] {
			return true
		}
	}
	return false
}

// scanFeedFile searches all of file only if its tail has no cursor and needsCursor is set.
func scanFeedFile(file *os.File, needsCursor bool) (feedEnd, error) {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return scanFeed(file, 0)
	}
	offset := max(info.Size()-feedTailBytes, 0)
	end, err := scanFeed(io.NewSectionReader(file, offset, info.Size()-offset), offset)
	if err == nil && end.cursor == "" && needsCursor && offset > 0 {
		return scanFeed(io.NewSectionReader(file, 0, info.Size()), 0)
	}
	return end, err
}

// feedOutput is a standard output that is a regular file. Each watch that writes to it has a shared lock, so that none truncates it under another.
type feedOutput struct {
	file *os.File
	info os.FileInfo
	// path opens the file again, for reading.
	path string
	lock *flock.Flock
}

// findFeedOutput returns nil unless output is a regular file.
func findFeedOutput(output io.Writer) *feedOutput {
	file, ok := output.(*os.File)
	if !ok {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	path := fmt.Sprintf("/dev/fd/%d", file.Fd())
	return &feedOutput{file: file, info: info, path: path, lock: flock.New(path, flock.SetFlag(os.O_RDONLY))}
}

// truncate also ends the last line, if that is a cursor without its newline.
func (o *feedOutput) truncate(end feedEnd, sizeBytes int64) error {
	if err := o.file.Truncate(sizeBytes); err != nil {
		return err
	}
	_, err := o.file.Seek(sizeBytes, io.SeekStart)
	if err == nil && sizeBytes > end.wholeOffset {
		_, err = o.file.WriteString("\n")
	}
	return err
}

// removePartialLine leaves a file as it is if it is unreadable, or if another watch writes to it.
func (o *feedOutput) removePartialLine() error {
	isLocked, _ := o.lock.TryLock()
	defer o.lock.Close()
	if !isLocked {
		return nil
	}
	file, err := os.Open(o.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	if end, err := scanFeedFile(file, false); err == nil && end.isPartial {
		return o.truncate(end, end.wholeOffset)
	}
	return nil
}

// readCursorFile returns the last cursor in the file at path. If that is output too, the lines after the cursor are removed,
// since they will be printed again. output may be nil.
func readCursorFile(path string, output *feedOutput) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", newUsageError("--cursor-file: %v", err)
	}
	defer file.Close()
	info, err := file.Stat()
	isOutput := err == nil && output != nil && os.SameFile(info, output.info)
	if isOutput {
		isLocked, err := output.lock.TryLock()
		defer output.lock.Close()
		if err == nil && !isLocked { // an error means a file system without locks
			return "", newUsageError("another watch still writes to --cursor-file %s", path)
		}
	}
	end, err := scanFeedFile(file, true)
	switch {
	case err != nil:
		return "", fmt.Errorf("read --cursor-file: %w", err)
	case end.cursor == "":
		return "", newUsageError("--cursor-file %s has no complete cursor; expected a cursor, or the output of watch", path)
	case isOutput:
		return end.cursor, output.truncate(end, end.cursorOffset)
	}
	return end.cursor, nil
}
