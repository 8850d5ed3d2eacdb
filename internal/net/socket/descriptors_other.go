//go:build !unix

package socket

import "math"

// MaxDescriptors is how many files and connections the process may have open.
func MaxDescriptors() int64 { return math.MaxInt32 }
