package backup

import (
	"cmp"
	"fmt"
	"strings"
)

const (
	manifestPrefix = "manifest-"
	dataPrefix     = "data-"
	salvageName    = "salvage"
)

// Name says what a manifest holds: the changes later than Since and no later than Timestamp, or the
// whole state at Timestamp if Since is 0. The zero Name is a salvage's. A listing of the
// names thus shows all that a place can restore, and two manifests of one name mean the same.
type Name struct{ Since, Timestamp int64 }

// Full reports whether the manifest needs no other.
func (n Name) Full() bool { return n.Since == 0 }

func (n Name) String() string {
	switch {
	case n == Name{}:
		return salvageName
	case n.Full():
		return fmt.Sprintf("%019d-full", n.Timestamp)
	}
	return fmt.Sprintf("%019d-since-%019d", n.Timestamp, n.Since)
}

// File returns the name of the manifest's file.
func (n Name) File() string { return manifestPrefix + n.String() }

// DataPrefix begins the names of the manifest's data files.
func (n Name) DataPrefix() string { return dataPrefix + n.String() + "-" }

// compare orders by time. A full backup follows the changes that end with it.
func (n Name) compare(o Name) int {
	return cmp.Or(cmp.Compare(n.Timestamp, o.Timestamp), cmp.Compare(o.Since, n.Since))
}

// nameIn returns the Name that follows a prefix in a file's name, and what follows that.
func nameIn(file, prefix string) (n Name, rest string, ok bool) {
	_, _ = fmt.Sscanf(file, prefix+"%d-since-%d", &n.Timestamp, &n.Since) // what it leaves out stays 0
	rest, ok = strings.CutPrefix(file, prefix+n.String())
	return n, rest, ok && 0 <= n.Since && (n.Since < n.Timestamp || n == Name{})
}
