//go:build !linux && !darwin

package scratch

import "os"

func freeBytes(*os.File) int64 { return 0 }
