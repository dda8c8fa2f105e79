package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"bunting.example/independent/machine"
)

// DiskImage maps the relative path of each file of a data directory to its content.
type DiskImage map[string][]byte

// CopyDisk copies the data directory of a paused process, like a snapshot of its volume.
func (n *Node) CopyDisk() (DiskImage, error) {
	n.Signal(syscall.SIGSTOP)
	defer n.Signal(syscall.SIGCONT)
	time.Sleep(100 * time.Millisecond) // Threads finish their system calls before they stop.
	image := DiskImage{}
	return image, n.visitFiles(func(path string) (err error) {
		image[path], err = os.ReadFile(filepath.Join(n.dataDirectory, path))
		return err
	})
}

// RollBackDisk restores image into the existing inodes of a stopped node, so that the directory shows no sign of a copy.
func (n *Node) RollBackDisk(image DiskImage) error {
	err := n.visitFiles(func(path string) error {
		if _, found := image[path]; found {
			return nil
		}
		return os.Remove(filepath.Join(n.dataDirectory, path))
	})
	for path, content := range image {
		err = errors.Join(err, os.WriteFile(filepath.Join(n.dataDirectory, path), content, 0o600))
	}
	return err
}

// ListArchiveFiles returns the paths of the node's archive files.
func (n *Node) ListArchiveFiles() ([]string, error) {
	return filepath.Glob(filepath.Join(n.dataDirectory, "archive", "*"))
}

// WipeDisk deletes the data directory of a stopped node. A Machine is rebooted with a new disk.
func (n *Node) WipeDisk() error {
	if n.Machine != nil {
		n.Machine.PowerOff()
		n.Machine.Image = machine.Image{}
		return n.ClearRuntimeDirectory()
	}
	return os.RemoveAll(n.dataDirectory)
}

// UnmountDisk hides the data directory of a stopped node. mount brings it back, and needs the node stopped again.
func (n *Node) UnmountDisk() (mount func() error, err error) {
	hiddenDirectory := n.dataDirectory + ".unmounted"
	mount = func() error { return errors.Join(n.WipeDisk(), os.Rename(hiddenDirectory, n.dataDirectory)) }
	return mount, os.Rename(n.dataDirectory, hiddenDirectory)
}

// ClearRuntimeDirectory deletes the flush marker of a stopped node, as a reboot does.
func (n *Node) ClearRuntimeDirectory() error {
	return os.RemoveAll(n.runtimeDirectory)
}

func (n *Node) visitFiles(visit func(relativePath string) error) error {
	return fs.WalkDir(os.DirFS(n.dataDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return visit(path)
	})
}
