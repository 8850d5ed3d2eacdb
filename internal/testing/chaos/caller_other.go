//go:build !linux

package chaos

import (
	"errors"
	"net/netip"
)

func socketOf(_, _ netip.AddrPort) (uint32, error) { return 0, errors.ErrUnsupported }

func socketsOf(int) []uint32 { return nil }
