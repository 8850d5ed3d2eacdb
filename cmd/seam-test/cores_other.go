//go:build !linux

package main

import (
	"os/exec"
	"runtime"
)

// Here a process cannot be confined to cores, so only their number counts.

func usableCores() ([]int, error) { return make([]int, runtime.GOMAXPROCS(0)), nil }

func runOn(_ []int, cmd *exec.Cmd) error { return cmd.Run() }
