package storage

import (
	"errors"
	"os"
)

// reserveUnitBytes keeps a size that changes slowly from causing I/O at each Resize.
const reserveUnitBytes = 1 << 20

// ReservedSpace is disk space in a file without a name, which ends with the process. The zero value has none.
type ReservedSpace struct {
	file      *os.File
	sizeBytes int64
}

// GetSizeBytes returns the allocated size.
func (r *ReservedSpace) GetSizeBytes() int64 { return r.sizeBytes }

// Resize allocates sizeBytes, rounded down, on the file system of directory. A size of 0 closes the file.
func (r *ReservedSpace) Resize(directory string, sizeBytes int64) (err error) {
	switch sizeBytes -= sizeBytes % reserveUnitBytes; {
	case sizeBytes == 0 && r.file != nil:
		// The truncation frees the blocks at once, while XFS frees those of a closed file in the background.
		err = errors.Join(r.file.Truncate(0), r.file.Close())
		*r = ReservedSpace{}
		return err
	case sizeBytes < r.sizeBytes:
		err = r.file.Truncate(sizeBytes)
	case sizeBytes > r.sizeBytes:
		err = r.allocateBytes(directory, sizeBytes)
	}
	if err == nil {
		r.sizeBytes = sizeBytes
	}
	return err
}
