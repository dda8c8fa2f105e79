package grant

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/network/security"
)

const (
	reloadInterval    = time.Second
	denialLogInterval = time.Second
)

// File has the grants of the last valid content of a file. It is safe for concurrent use.
type File struct {
	path    string
	logger  *slog.Logger
	current atomic.Pointer[version]
	// isInvalid means that the last reload failed.
	isInvalid atomic.Bool
	// loggedError is that of the last reload, or empty. Only Watch uses it.
	loggedError string
	denialCount atomic.Uint64
	denialLog   rate.Sometimes
}

type version struct {
	table    table
	content  string
	checksum uint32
}

// Stats is the state of a File. The zero value is that of a node without one.
type Stats struct {
	// Checksum is the CRC-32 of the content in use.
	Checksum    uint32
	IsInvalid   bool
	DenialCount uint64
}

// LoadFile fails unless the file at path is valid.
func LoadFile(path string, logger *slog.Logger) (*File, error) {
	file := &File{path: path, logger: logger, denialLog: rate.Sometimes{Interval: denialLogInterval}}
	return file, file.reload()
}

func (f *File) reload() error {
	content, err := os.ReadFile(f.path)
	if err != nil {
		return fmt.Errorf("load grants: %w", err)
	}
	if current := f.current.Load(); current != nil && current.content == string(content) {
		return nil
	}
	parsed, err := parseTable(content)
	if err != nil {
		return fmt.Errorf("load grants: %s: %w", f.path, err)
	}
	f.current.Store(&version{parsed, string(content), crc32.ChecksumIEEE(content)})
	f.logger.Info("grants loaded", "name_count", len(parsed))
	return nil
}

// Watch applies each change of the file until ctx ends.
func (f *File) Watch(ctx context.Context) {
	for timeutil.Sleep(ctx, reloadInterval) {
		f.pollFile()
	}
}

// pollFile logs each error once, so that a file that was corrected only in part shows its next error.
func (f *File) pollFile() {
	err := f.reload()
	f.isInvalid.Store(err != nil)
	switch {
	case err == nil:
		f.loggedError = ""
	case err.Error() != f.loggedError:
		f.loggedError = err.Error()
		f.logger.Error("grants reload failed; the previous grants stay in use", "error", err)
	}
}

// GetStats accepts a nil File.
func (f *File) GetStats() Stats {
	if f == nil {
		return Stats{}
	}
	return Stats{f.current.Load().checksum, f.isInvalid.Load(), f.denialCount.Load()}
}

// GetPermit returns the permit of a certificate. A nil File restricts nobody, and no file restricts an admin or a node.
func (f *File) GetPermit(name string, role security.Role) Permit {
	if role >= security.RoleAdmin {
		return Permit{}
	}
	return Permit{f, name}
}
