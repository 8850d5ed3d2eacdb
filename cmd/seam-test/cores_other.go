//go:build !linux

package main

import (
	"os/exec"
	"runtime"
)

// Here a process cannot be confined to cores or to their idle time, so only their number counts.

const canFill = false

func usableCores() ([]int, error) { return make([]int, runtime.GOMAXPROCS(0)), nil }

func runOn(_ berth, cmd *exec.Cmd) error { return cmd.Run() }
