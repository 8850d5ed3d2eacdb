//go:build !linux

package node

func forgetCachedPages(string) {}
