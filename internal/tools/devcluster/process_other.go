//go:build !linux

package devcluster

import "syscall"

func buildProcessAttributes() *syscall.SysProcAttr { return nil }
