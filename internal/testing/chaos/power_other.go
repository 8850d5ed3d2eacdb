//go:build !linux

package chaos

import (
	"errors"

	"github.com/seamkv/seam/internal/ops/local"
)

func hasOwnDisk(*local.Node) bool { return false }

func shutDownDisk(*local.Node) error { return errors.New("a power cut needs Linux") }
