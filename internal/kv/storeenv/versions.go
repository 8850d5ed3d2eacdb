package storeenv

import "github.com/seamkv/seam/internal/base/version"

// Versions say which formats after version.Oldest a store may use. The zero value allows none.
type Versions struct {
	// Newest is the last that the build can read.
	Newest version.Version
	// Cluster returns the cluster's version, which only rises.
	Cluster func() version.Version
}

// MayWrite reports whether every store can read what a version has added, now and after any restart. Stores
// learn that at different moments, so ask when proposing or sending, and never when applying an entry.
func (v Versions) MayWrite(added version.Version) bool {
	return v.Newest >= added && v.Cluster() >= added
}
