//go:build !linux

package membership

import "github.com/cockroachdb/pebble/v2/vfs"

func fileID(vfs.File) string { return "" }
