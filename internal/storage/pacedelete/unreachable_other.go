//go:build !linux

package pacedelete

import "os"

// Neither can be told here, so no file is shrunk.
func onlyName(os.FileInfo) bool { return false }
func alone(*os.File) bool       { return false }
