// Package trial turns single changes off, to measure each by itself.
package trial

import (
	"os"
	"strings"
)

var list = os.Getenv("TRIAL")

// Has reports whether $TRIAL names a variant.
func Has(name string) bool { return strings.Contains(list, name) }
