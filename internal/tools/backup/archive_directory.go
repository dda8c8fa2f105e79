package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"bunting.example/wqkv/internal/core/archive"
)

// archiveName is the subdirectory of a backup that has the archive files of all shards.
const archiveName = "archive"

// archiveDirectory is the path of a directory whose files are named by their SHA-256.
// Other backups may have hard links to them, so no file is ever opened for writing after its creation.
type archiveDirectory string

func (d archiveDirectory) getPath(name archive.Name) string {
	return filepath.Join(string(d), name.String())
}

// getData opens the file for each read, because a scan alternates between thousands of files.
func (d archiveDirectory) getData(name archive.Name) io.ReaderAt { return pathReader(d.getPath(name)) }

type pathReader string

func (r pathReader) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := os.Open(string(r))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

// verifyFile returns an *archive.DamageError if the file has other content than descriptor names.
func (d archiveDirectory) verifyFile(descriptor *archive.Descriptor) error {
	file, err := os.Open(d.getPath(descriptor.Name))
	if err != nil {
		return err
	}
	defer file.Close()
	return archive.File{Descriptor: descriptor, Data: file}.VerifyName()
}

// commitFile verifies and flushes a file that is complete. After an error the file is absent.
func (d archiveDirectory) commitFile(descriptor *archive.Descriptor) error {
	path := d.getPath(descriptor.Name)
	err := d.verifyFile(descriptor)
	if err == nil {
		err = syncPath(path)
	}
	if err != nil {
		_ = os.Remove(path) // the exclusive creation of its successor reports a failure
	}
	return err
}

// createFile stores the output of write as the absent file of descriptor. After an error the file is absent.
func (d archiveDirectory) createFile(descriptor *archive.Descriptor, write func(io.Writer) error) error {
	file, err := os.OpenFile(d.getPath(descriptor.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Close()); err != nil {
		_ = os.Remove(file.Name()) // as in commitFile
		return err
	}
	return d.commitFile(descriptor)
}

// adoptFile gives d the file of descriptor that source has: as a hard link, or as a copy where the file system refuses that.
func (d archiveDirectory) adoptFile(source archiveDirectory, descriptor *archive.Descriptor) error {
	// A hard link to a symbolic link would depend on that link's target.
	sourcePath, err := filepath.EvalSymlinks(source.getPath(descriptor.Name))
	if err != nil {
		return err
	}
	if os.Link(sourcePath, d.getPath(descriptor.Name)) == nil {
		return d.commitFile(descriptor)
	}
	return d.createFile(descriptor, func(output io.Writer) error {
		input, err := os.Open(sourcePath)
		if err != nil {
			return err
		}
		defer input.Close()
		_, err = io.Copy(output, input)
		return err
	})
}

// retainFiles deletes every other file, and fails unless each of files is present with its size.
func (d archiveDirectory) retainFiles(files []archiveFile) error {
	sizes := make(map[string]int64, len(files))
	for _, file := range files {
		sizes[file.Name.String()] = file.GetFileBytes()
	}
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		expectedBytes, isListed := sizes[entry.Name()]
		info, err := entry.Info()
		if !isListed {
			err = os.Remove(filepath.Join(string(d), entry.Name()))
		} else if err == nil && info.Size() == expectedBytes {
			delete(sizes, entry.Name())
		}
		if err != nil {
			return err
		}
	}
	if len(sizes) > 0 {
		return fmt.Errorf("%d archive files are absent or have another size: %w", len(sizes), fs.ErrNotExist)
	}
	return syncPath(string(d))
}
