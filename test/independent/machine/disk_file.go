package machine

// A loop device turns each flush of its file system into an fsync of its backing file. Serving that file through FUSE
// therefore shows exactly which writes were flushed, also for direct I/O, which a shutdown of the file system would keep.

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// maxFlushDuration lets most power losses under load interrupt a flush.
const maxFlushDuration = 3 * time.Millisecond

// diskFile is the backing file of one boot's loop device. disk is nil once that boot has ended.
type diskFile struct {
	fs.Inode
	disk atomic.Pointer[disk]
}

var _ interface {
	fs.NodeGetattrer
	fs.NodeOpener
	fs.NodeReader
	fs.NodeWriter
	fs.NodeFsyncer
} = (*diskFile)(nil)

func (*diskFile) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Mode = 0o600
	attributes.Size = diskBytes
	attributes.Blksize = pageBytes // go-fuse otherwise reports every block as allocated.
	return fs.OK
}

func (*diskFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (f *diskFile) Read(_ context.Context, _ fs.FileHandle, destination []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	attached := f.disk.Load()
	if attached == nil {
		return nil, syscall.EIO
	}
	attached.readBytes(destination, offset)
	return fuse.ReadResultData(destination), fs.OK
}

func (f *diskFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	attached := f.disk.Load()
	if attached == nil {
		return 0, syscall.EIO
	}
	attached.writeBytes(data, offset)
	return uint32(len(data)), fs.OK
}

func (f *diskFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	attached := f.disk.Load()
	if attached == nil {
		return syscall.EIO
	}
	time.Sleep(rand.N(maxFlushDuration))
	if !attached.flushCache() {
		return syscall.EIO
	}
	return fs.OK
}
