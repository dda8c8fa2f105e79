package devcluster

import "syscall"

// buildProcessAttributes makes the kernel end a node if its parent is killed before it can call Stop.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
