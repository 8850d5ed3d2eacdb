//go:build !cgo || !linux

package node

func tuneMalloc() {}
