package machine

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/google/uuid"
	"github.com/hanwen/go-fuse/v2/fs"
)

// bootScript gets the disk file, the mount point and the file of the boot ID. Its process keeps the mount namespace, and
// so the page cache, through restarts of the machine's programs. It ends when its standard input closes.
const bootScript = `set -e
blkid -p "$1" >/dev/null || mkfs.ext4 -q -b 4096 -J size=16 -E nodiscard,lazy_itable_init=1 "$1"
mount -t ext4 -o loop,noinit_itable "$1" "$2"
mount --bind "$3" /proc/sys/kernel/random/boot_id
echo booted
read -r _`

// Machine is a mount namespace with a boot ID of its own, and with ext4 on a loop device at MountPoint. It needs root.
// Only one goroutine may control it.
//
// This process serves the disk, so it must not open files under MountPoint: killed during such a call, it could never exit.
type Machine struct {
	MountPoint string
	// Image is what the next boot finds on the disk. An empty one gets a new file system.
	Image Image

	directory string
	fuseRoot  *fs.Inode
	// file and namespaceProcess are nil while the machine is off.
	file             *diskFile
	namespaceProcess *exec.Cmd
}

// Create returns a machine that is off. directory must be an absolute path.
func Create(directory string) (*Machine, error) {
	m := &Machine{MountPoint: filepath.Join(directory, "volume"), Image: Image{}, directory: directory, fuseRoot: &fs.Inode{}}
	if err := errors.Join(os.MkdirAll(m.MountPoint, 0o755), os.MkdirAll(m.getFuseDirectory(), 0o755)); err != nil {
		return nil, err
	}
	if err := m.mountFuse(); err != nil {
		return nil, fmt.Errorf("mount FUSE at %s, which needs root and /dev/fuse: %w", m.getFuseDirectory(), err)
	}
	return m, nil
}

// mountFuse opens the device itself, because go-fuse omits O_CLOEXEC. A child that inherited the descriptor would keep the
// connection open after this process has died, and every access to the loop device would then block.
func (m *Machine) mountFuse() error {
	descriptor, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := syscall.Mount("disks", m.getFuseDirectory(), "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", descriptor)); err != nil {
		return errors.Join(err, syscall.Close(descriptor))
	}
	_, err = fs.Mount(fmt.Sprint("/dev/fd/", descriptor), m.fuseRoot, nil)
	return err
}

func (m *Machine) getFuseDirectory() string { return filepath.Join(m.directory, "disks") }

// Boot starts the machine unless it is on, and returns the command prefix that runs a program on it, with the same process ID.
func (m *Machine) Boot() (launcher []string, err error) {
	if m.namespaceProcess == nil {
		if err := m.startNamespace(); err != nil {
			return nil, err
		}
	}
	return []string{"nsenter", fmt.Sprintf("--mount=/proc/%d/ns/mnt", m.namespaceProcess.Process.Pid)}, nil
}

func (m *Machine) startNamespace() error {
	bootID := uuid.NewString()
	bootIDPath := filepath.Join(m.directory, "boot_id")
	if err := os.WriteFile(bootIDPath, []byte(bootID+"\n"), 0o644); err != nil {
		return err
	}
	file := &diskFile{}
	file.disk.Store(newDisk(m.Image))
	m.fuseRoot.AddChild(bootID, m.fuseRoot.NewPersistentInode(context.Background(), file, fs.StableAttr{}), false)

	command := exec.Command("unshare", "--mount", "sh", "-c", bootScript, "sh", filepath.Join(m.getFuseDirectory(), bootID), m.MountPoint, bootIDPath)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	_, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	if err := errors.Join(stdinErr, stdoutErr, command.Start()); err != nil {
		return err
	}
	if _, err := bufio.NewReader(stdout).ReadString('\n'); err != nil {
		return fmt.Errorf("boot the machine in %s: %w: %s", m.directory, command.Wait(), &stderr)
	}
	m.file = file
	m.namespaceProcess = command
	return nil
}

// TakeSnapshot returns the flushed content of the disk, like a snapshot of a volume.
func (m *Machine) TakeSnapshot() Image {
	if m.file == nil {
		return m.Image
	}
	image, _ := m.file.disk.Load().buildCrashImage(rand.New(rand.NewPCG(0, 0)), 0)
	return image
}

// IgnoreFlushes makes the disk report flushes without doing them, until the machine is off.
func (m *Machine) IgnoreFlushes() {
	attached := m.file.disk.Load()
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	attached.ignoresFlushes = true
}

// CutPower sets Image to what the disk has now: the flushed writes, and none, some or most of the sectors of the others.
// The caller must have sent SIGSTOP or SIGKILL to the machine's programs, whose threads can still run for a moment. So later flushes fail.
// It must then end them, and call PowerOff.
func (m *Machine) CutPower(random *rand.Rand) (lostSectorCount int) {
	if m.file != nil {
		m.file.disk.Load().cutPower()
		m.Image, lostSectorCount = m.file.disk.Load().buildCrashImage(random, []float64{0, 0.5, 0.9}[random.IntN(3)])
	}
	return lostSectorCount
}

// PowerOff ends the boot. Nothing that was written after CutPower reaches Image.
func (m *Machine) PowerOff() {
	if m.namespaceProcess == nil {
		return
	}
	// The exit of the namespace's last process unmounts the file system, and frees the loop device.
	_ = m.namespaceProcess.Process.Kill() // Fails only after an exit.
	_ = m.namespaceProcess.Wait()         // Reports the signal.
	m.file.disk.Store(nil)
	m.file = nil
	m.namespaceProcess = nil
}

// Close requires that the machine's programs have ended.
func (m *Machine) Close() error {
	m.PowerOff()
	// The namespaces of other machines have copies of the mount, which the removal of its directory detaches.
	return errors.Join(syscall.Unmount(m.getFuseDirectory(), syscall.MNT_DETACH), os.RemoveAll(m.directory))
}
