//go:build !linux

package place

import "errors"

func mountOf(string) (point string, kind int64, _ error) { return "", 0, errors.ErrUnsupported }
